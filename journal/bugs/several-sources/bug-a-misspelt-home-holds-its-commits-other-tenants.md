# A misspelt home holds the other tenants that its commit has moved

**Found by** a new test of write checkpoints, which hung. Its commit was then split in two, which hid this, and a tester noticed that.

**How it shows.** One commit gives tenant 7 a home and tenant 8 a misspelt one. Tenant 7's readers wait until tenant 8 is corrected. `status` names only tenant 8.

**Cause.** The moves of one commit share a touched set, so that no tablet sees a part of that commit. The set stays open until the last of them ends.

**Open.** A set for each tenant, beside one for the commit's own ops, would free those who read neither. But one commit may move thousands of tenants, and nodes try every set for each bucket.

**Test.** `known_issue_a_misspelt_home_holds_the_other_tenants_of_its_commit`.
