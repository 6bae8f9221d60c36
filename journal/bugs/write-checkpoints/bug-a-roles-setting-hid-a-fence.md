# A setting of our role hid that Postgres was read-only

**Found by** a tester of 0.5.0.

## How it showed

The login was read-only by default, and the old primary was fenced. It went on confirming writes. A fence by `ALTER ROLE ALL` was missed too.

## Cause

The check read only the value that won in its own session.

## Fix

It reads the settings of the database and of all roles from the catalog. If the role's own hides the server's, it asks a physical WAL sender, which has no settings of a role. If that is
refused too, the write checkpoint is withheld, and `status` gives the `ALTER ROLE … RESET`.

## Cost

With such a role, a second connection for each check.

## Tests

`no_setting_of_our_own_role_hides_a_fence_or_passes_for_one`.
