# A denial missed across shards of two types

**Symptom.** With `unordered` lookups, two shards had changed the type of both columns that tie a denial, and two had not. Each shard agreed with itself, so nothing was held, and a denial in one pair missed the rows of the other.

**Cause.** `faults_across` keeps only the errors that neither side has alone, and left out the one that says that shards differ. With one shard on each side another rule caught it. With two, none did.

**Fix.** That error counts as a fault across sources, so the definition is held until the shards agree. The test is in `rules/tests/rules/sources.rs`.
