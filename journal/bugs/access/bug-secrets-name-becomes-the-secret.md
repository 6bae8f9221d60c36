# A secret's name became the secret, and a key went to the log

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With `tokens: !file [secrets/admin-token]`, the path itself was a full admin token. With `supabase_jwt_secret: "!env PS_NAME"`,
a token signed with that text synced as any user. `validate` said nothing. And `private_key_file: !file tls.key` was refused with an error that
quoted the whole key. A `jwks_uri` that was refused was logged with its password.

**Cause.** Only a single value looked at its tag. A list, a section and `{secret: …}` dropped theirs. The error for a file quoted whatever the tag
had given.

**Fix.** A tag on a list or section is refused, and so is a value that is a quoted tag or `${NAME}`. Applying the tag to each item would have
guessed at what PowerSync's files do not allow. An error about a path names the tag, and not what it gave, and one about a URL leaves out its user and query.

**Cost.** A file with such a slip no longer loads. A secret that really has one of those shapes must come from `!env` or `!file`.

**Tests.** `the_name_of_a_secret_is_never_taken_for_the_secret`, `a_key_that_is_given_in_place_of_its_path_is_not_shown`,
`a_url_that_is_refused_is_named_without_its_secrets`.
