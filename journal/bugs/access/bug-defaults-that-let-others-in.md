# `issuer` had no effect, and short secrets only drew a warning

**Found by** a model, in a reading of the manual, which called both intended.

**How it showed.** With a provider whose tenants share keys, another tenant's token with the same `aud` was let in although `issuer` was set. A node
served with the admin token `a`.

**Cause.** Both followed PowerSync Service, so that its files would load.

**Fix.** `issuer` is enforced, and a slip in its name or indent is an error. A shared secret under 32 bytes, or an admin token under 16 characters, stops
`validate`, a start and a reload. HS512 with 32 bytes is allowed, since nobody can guess that. No `BUCKETSYNC_LOG` turns on libraries' `debug` lines.

We do not try to judge a secret's randomness: any such test passes some bad ones and fails some good ones.

**Left as they are.** The admin routes on the tablets' port need a token that now cannot be short. `prometheus_port` is off by default. Row-level security,
and queries that only a client's parameters filter, give what the sync config says.

**Tests.** `only_the_issuers_that_are_named_are_let_in_and_naming_them_ends_the_streams_of_others`, `validate_and_serve_refuse_short_secrets_without_showing_them`,
`sighup_rotates_an_admin_token` and `no_filter_turns_on_the_debug_lines_of_libraries`.
