# Two slips in following collations

A model found both, in a test of the fixes that made them.

- **Equal texts differed under the collation C.** `lower` kept to ASCII on each side whose columns were all known to have that collation. A JSON member or an integer on the other side left it folding all letters,
  so `lower(approver) != lower(meta ->> 'author')` sent a row with two `Émile`s. Ignoring columns with no collation would need the database's default, which the rules are not told. So every call in a comparison
  changes, or none does. `only_ascii_has_a_case_under_the_collation_c` has the form.
- **A MongoDB collection kept its former collation,** if both were a language's own. All of those had one name in the table's description, so nothing seemed to have changed. The description now names the collation.
  `on_mongodb_a_collection_follows_a_new_strength_of_its_language` shows it.
