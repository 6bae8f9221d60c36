# Binaries of two subtypes were one key

- **Found by** a model, in the test of what queries mean.
- **Showed:** Two MongoDB binaries with the same bytes and other subtypes had one id and one bucket. So a grant by one gave the other's rows.
- **Cause:** A blob has only bytes.
- **Fix:** Conditions, keys and ids read a stand-in with any subtype but 0. Functions see the bytes, and tablets get the same values.
- **Test:** `binaries_of_two_subtypes_are_two_values_on_mongodb`. The seeded test now draws both subtypes.
- **Cost:** Buckets that are keyed by such a binary get new names, so tablets download them once more.

| Option | Outcome |
| --- | --- |
| Always heed the subtype | `owner = uuid_blob(auth.user_id())` finds legacy UUIDs on 0.4.0, and would find none. As a denial it would give out rows. |
| Have `uuid_blob` give a legacy UUID | The same for those who keep UUIDs as generic binaries |
| **Heed it unless the config makes blobs** | No config loses a match that it asks for. A deploy that changes this repairs the kept buckets. |

**Left:** a config that makes blobs still takes two subtypes for one.
