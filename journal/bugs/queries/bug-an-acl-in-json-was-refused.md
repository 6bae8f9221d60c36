# An ACL in JSON was refused

**Found by** an older test of memory, whose subquery has `acl ->> auth.user_id() = 'read'`. No node became ready with it, although 0.4.1 served it.

**Cause.** A member that a claim names is read on the node, where it keeps its JSON type. The table of types refused every comparison of such a member with text, because the number 7 does not equal '7' there.

| Option | Verdict |
| --- | --- |
| Leave it, since the error says to cast | It is an everyday form, and the upgrade would hold it. |
| Have the node read the member as the source's text | It covers every constant, and changes what nodes evaluate during an upgrade. |
| **Accept a word, which only a JSON string can have for its text** | Chosen, for Postgres. MySQL pads such a member, and gives 'null' for a JSON null, so there it stays refused. |

**Test.** `a_member_that_a_claim_names_is_compared_with_a_word` failed before. It compares `=` and `!=` with Postgres on members of every type. The random comparison was not run again for this form.
