# What a reload changes, and who may ask

SIGHUP killed a node, a renewed certificate needed a restart, and the token that Prometheus held could tear the cluster
down through the tablets' port.

| Question | Options | Choice |
| --- | --- | --- |
| Where does a new secret come from? | Secrets were `!env`, and a process cannot read a new environment. | A `!file` tag. |
| When is the file read? | Watch it, or wait to be told. | Wait. A watcher sees a certificate before its key, and a half-saved edit. |
| How is a node told? | A signal gives no answer, and the image has no `kill`. | The signal, and `bucketsync reload`, which prints the error. |
| What about streams that a removed key opened? | They could run for up to 24 hours. Keeping each stream's token to check it again costs memory for every tablet. | Ask all streams to reconnect, evenly, but only if the reload took trust away. |
| Does the Postgres password reload? | Ingest would have to start again within one term, or share its options. | No. A rolling restart is now free, and two roles in turn need no simultaneous change. |
| Which routes may a read-only token call? | A list, or the method. | `GET`. `explain` changes nothing, but it is a `POST` and shows users' data, so it needs a full token. |

Two cases needed care. A request can be verified under the old key, and then send its body slowly until the reload has
passed. So each request notes how many revocations there had been before it was verified. And a reload while the
identity provider is down would have thrown the fetched keys away, so they are carried over.
