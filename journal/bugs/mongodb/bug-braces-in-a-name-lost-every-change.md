# No change to a collection such as `jobs{2024}` arrived

**Found by** a tester of 0.5.0.

**How it showed.** The first copy was right. No later write arrived, while checkpoints went on.

**Cause.** MongoDB before 8.3 turns a name in a change stream's filter into a regular expression, and does not escape braces.

**Fix.** We give such a name as a regular expression of our own. If the URI's database has a brace, the stream is opened on the whole cluster, since the server builds that expression itself. That last form has no test.

**Left wrong.** `verify --repair` brings such a collection up to date.

**Test.** `on_mongodb_a_collections_changes_arrive_whatever_sign_its_name_has` tries each ASCII sign. It failed before.
