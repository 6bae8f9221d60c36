# An upgrade unmatched a claim of 9999

- **Found by** a model, in the test of what queries mean.
- **Showed:** Under 0.3.0 the claim `9999-12-31` granted rows whose date is `infinity`. The upgrade took them away, though that was to wait for a deploy.
- **Cause:** Only constants kept their meaning. Rows moved to the key `infinity`.
- **Fix:** A table that is upgraded from 0.3 files such a row under both keys, where only requests lead to it. The next deploy ends that. The config's revision
  could not decide it, since later releases store simple configs with the same one. A cluster that has run 0.4.0 stays as it is.
- **Test:** `a_claim_of_9999_finds_infinity_until_the_deploy_after_release_0_3`.
