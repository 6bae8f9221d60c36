# MySQL and MongoDB were reached without verified TLS

Found by a model, in a review of the defaults. Postgres defaults to `verify-full`. MySQL defaulted to `prefer`, and tried again in
the clear if it could not use the certificate. MongoDB used no TLS unless the URI asked. Both copied their usual clients.

Both now verify by default, and MySQL makes one attempt. A loopback host is exempt: nothing crosses a network, and the quick starts
of 0.4.0 go on working. Exempting private addresses too was rejected, since those are the networks on which it matters.

MySQL's quick start also left out the table of the record, so a restore forgot deploys. It now makes it.

Tests: `a_mysql_source_takes_powersyncs_keys`, `a_host_on_another_machine_defaults_to_verified_tls` and
`certificates_are_verified_as_the_mode_says_on_mysql`.
