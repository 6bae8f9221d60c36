# A wildcard matched the default database

- **Found by** a model, in the test of what queries mean.
- **Showed:** `"public%".jobs` sent the jobs of the database `app`.
- **Cause:** The default database has the alias `public`, and wildcards were matched against that.
- **Fix:** A view says which patterns can name it. Another alias would have changed stored descriptions, and a refusal was not needed.
- **Test:** `a_wildcard_does_not_match_the_alias_of_the_default_schema`.
