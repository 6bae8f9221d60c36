# On MongoDB, narrowing a join by a parameter made a string match an ObjectId again

- **Found by** a tester of the fixes that followed 0.5.0.
- **How it showed.** With `crew = connection.parameter('crew') AND crew IN (SELECT crew FROM members …)`, a member whose `crew` is a string got the documents of that ObjectId. Without the first condition she did not.
- **Cause.** The planner files a row once, and compares the other values with the first. So both the lookup and the bucket were keyed by the request's text, and each was tried in both types by itself.
- **Fix.** A grant knows that its keys were merged. The fit then repeats it, once for each type, with that type in both places. Beside a tree, the bucket takes the tree's own value.
- **Not chosen.** Merging towards the other document would change the lookups of stored configs, and refuse `ORDER BY … LIMIT` beside such a join.
- **Cost.** One more grant for such a query.
- **Test.** `meaning::lookalikes::a_string_matches_only_a_string_in_another_document_on_mongodb`, which had the two conditions in the other order only.
