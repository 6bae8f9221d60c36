# Open connections outlived their source

**Found by** a model, in the test of the connectors.

| It showed as | Cause | Fix |
| --- | --- | --- |
| The address moved to an image of MySQL's disk. For 37 s no commit came, and 10 of 10 write checkpoints lacked their write. | Servers were told apart by their id, which an image keeps | Each further connection must also find the same time of start. That is four more queries for each. |
| The same on MongoDB | Nothing checked the address, and the pool lived on | Every five seconds a connection opens another, and ends if that finds another process |
| After a grant of `_bucketsync`, MongoDB's record had no owner | Ingest moved to that collection, and the witness's connection stayed with the emptied one | It also ends if the new one chooses another collection |

On MySQL the address is checked before each write checkpoint. MongoDB's driver needs a whole new client for that, so a write can still be confirmed early there for five seconds.

**Tests.** `a_server_is_left_when_its_address_leads_to_a_copy_of_its_disk_on_mysql`, `on_mongodb_a_server_is_left_when_its_address_leads_to_another` and
`on_mongodb_powersyncs_user_keeps_the_record_in_powersyncs_collection`.
