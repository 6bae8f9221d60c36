# An ACL in JSON was advised in a circle

It was a known bug. `acl ->> auth.user_id() = '7'` was told to cast the member to text, and that cast was refused with the same advice. Once the
random comparison applied advice, it found two more circles: `lower` for `position` on MySQL, and `rtrim` on the side that has no padding.

**Cause.** A node extracted the member in its JSON type, so no form could compare its text.

**Fix.** A fit has a node read the source's text of such a member, beside a constant and under a cast. The other two pieces of advice are corrected.

**Test.** `a_member_that_a_claim_names_has_the_text_of_the_source`. The random comparison fails if advice that it has applied is given again.
