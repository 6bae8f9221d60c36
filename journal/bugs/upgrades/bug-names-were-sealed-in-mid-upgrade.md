# Names were sealed while a voter of 0.4.0 was booting

- **Found by** a model, in a test of a power cut in the middle of an upgrade.
- **Showed:** Two new voters started 15 s before one of 0.4.0, and deployed the config again with sealed names. The old node then answered every stream with 500, and ingest stopped whenever it led.
- **Cause:** A process remembers an absent voter's release only in memory. So after the restart, never seen counted as upgraded.
- **Fix:** The leader seals the active config only once every voter has answered it with a new release.
- **Test:** `names_are_sealed_once_every_node_can_read_them` covers ingest's half. CI has no 0.4.0 to run the survey against.

| Option | Outcome |
| --- | --- |
| Seal nothing until every voter has been seen | Long after the upgrade, a deploy while one voter was down would put a masked value into names |
| Keep each voter's release on disk | A new format, and a voter can go back |
| **Wait only with the leader's own redeploy** | Nobody asked for that one, and until then names are as on 0.4.0 |

**Cost:** while a voter is down, the names of 0.4.0 stay. An operator's deploy just after such a power cut is still sealed, which stops the old node and leaks nothing.
