# The listing of a folder hid its errors

**Found by** a model that read the source of `object_store`.

**How it showed.** In a `file://` archive, an object whose `stat` failed was left out of the listing. While a share stumbles, the archive could so seem empty, or to end
earlier than it does, and a restore would lose the rest. No loss was seen on a running cluster.

**Cause.** The library takes any such error for a broken link. Its clients for the clouds report theirs.

**Fix.** We list a folder ourselves, and pass over only what is not there. Listing twice and comparing would have let an outage of two listings through.

**Test.** `an_error_in_a_listing_does_not_pass_for_an_empty_archive`.
