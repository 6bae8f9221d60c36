# Distinct `cp932` keys became one

- **Found by** a model, in the test of what queries mean.
- **Showed:** Two crews whose names have different codes for `髙` shared a bucket, and two such rows shared an id.
- **Cause:** Unicode has one character for both, and rows are known by their decoded text.
- **Fix:** The rarer code decodes to a private character, which keys, conditions and ids keep. Synced columns get the usual one. Refusing the character set would have
  stopped tables that have no such key.
- **Test:** `codes_that_are_one_character_in_unicode_stay_apart_on_mysql`.

## Codes that are no character

A model that tested the upgrade found the rest of this kind. MySQL stores lone surrogates in `ucs2`, and unassigned codes in `euckr` and `hebrew`. All decoded to U+FFFD, so a row was lost and a user got another crew's job.
Private characters now spell out the code after its U+FFFD, and are dropped from what tablets get. Leaving such rows out would have taken rows off tablets for one bad byte in a note.
The test is `codes_that_are_no_character_stay_apart_on_mysql`.
