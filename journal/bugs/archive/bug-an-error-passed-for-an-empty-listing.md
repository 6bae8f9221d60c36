# An error passed for an empty listing

**Found by** a model, with a relay that answered listings with 200 and `<Error>` during a restore.

**How it showed.** A cluster on MySQL with no record table started without its archive, which undid a deploy.

**Cause.** `object_store` ignores the root's name, and every member of a listing is optional. An earlier test had tried only an empty body, which fails to parse, and so the
lead was wrongly taken for settled.

Listing twice would not outlast the fault. Reading a known object as a cross-check would miss a bad second page. So the HTTP client now refuses any page whose last tag is not a listing's.

**Test.** `an_error_in_a_listing_does_not_pass_for_an_empty_archive`.
