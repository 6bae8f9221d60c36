# On MongoDB, a reference that is stored in two types split its group

- **Found by** a tester of the fixes that followed 0.5.0.
- **How it showed.** Four tasks had their project as an ObjectId, and three as a string. `count(*)` by project gave one row, of 4 or of 3. `LIMIT 2` gave four rows, once any other query joined on that field.
- **Cause.** Groups went by BSON type and their ids by the synced text, so two groups wrote one row. And a join marked the field's strings in every query of the table, so one claim reached two buckets, each ranked by itself. The second was our own fix's doing.
- **Fix.** Totals take the two types for one group, as devices must. A grouped query's key is marked only if that query itself joins by it.
- **Cost.** The groups' stored names change. So at the upgrade, the readers of totals by a document's field wait for one comparison of that collection.
- **Still open.** Behind a join, the two types are two buckets. A user who is granted both gets two rows of totals with one id, and keeps one. Another id for the string's group would rename the totals of every app whose references are strings. `sub: 7` reaches the buckets of both 7 and `"7"`, so a field with both gives each its own last rows. Totals by a field with 7 and `"7"` share an id.
- **Test.** `meaning::lookalikes::a_group_is_whole_however_its_key_is_stored…`
