# An `adopt` that had not been taken up held for any later server of the same name

**Found by** a reader of 0.5.0.

**Cause.** The operator's word was tied to the database's name, which every backup shares. If the leader could not connect at once, an older backup could take the address and be adopted unseen.

**Fix.** It is tied to the server's process too, and lapses when another answers.

**Test.** `an_adoption_holds_for_no_other_backup`.
