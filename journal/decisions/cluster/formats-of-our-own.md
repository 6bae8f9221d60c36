# Formats of our own, on disk and between nodes

## The problem

The log and the peer messages were openraft's types, serialised by postcard. Postcard stores no names, so a new field in
either, or a new version of openraft, would have changed the bytes. Three things followed.

- A record that passed its checksum but did not decode was cut off as a torn tail, with all that came after it. A change of
  layout would have emptied every log on the first start, with one warning.
- The upgrade test would not have noticed. It passed with the fixture's log zeroed, because the node compared its tables
  with Postgres and mended the loss.
- A message that did not decode ended its connection, so no release could have been rolled out beside the one before it.

## The log

We considered a new, tagged format 3 with a migration. It would buy little: the log is short-lived, and a new kind of entry
can be a new variant, on which an older build now stops. So `format.rs` declares types of our own that give format 2's bytes,
and openraft is built without its `serde` feature, which lets the compiler prove that none of its types is stored or sent.

We wrote the golden bytes by reading openraft's struct definitions, and our own encoder agreed with them. **They were wrong.**
Running the same test against the released encoder failed, and the fixture would not open: openraft serialises a position with
a third, always empty field that its struct does not have. Under the old rule that manifest would have counted as damaged, and
the node would have dropped its log and carried on. A golden test proves something only if the bytes come from the other side.

The upgrade test now asks for a bucket's checksum *at the release's last checkpoint*. Mended ops get later ids, so they cannot
pass for the originals. A second test zeroes the log and checks that the first one's check fails.

## Messages

| Option | Why not |
| --- | --- |
| Postcard, with a version in the handshake | Each release would carry the previous one's types, and conversions between them. |
| Protocol Buffers | Extensible and small, but every enum and option needs a second, flattened type. |
| JSON | Entries are binary, and base64 adds a third to the one large thing that is sent. |
| **MessagePack with names** | Chosen. The same serde types serve, and bytes stay bytes. |

Names cost about 60 bytes an entry. An entry carries a whole batch of changes, 150 to 190 entries a second at 25,000 changes
a second, so that is about 10 kB/s. The decoder's own function took 0.002 cores of a replica at that rate.

The number of a call sits outside its message. So a request that a node cannot decode is refused by number, and the calls beside
it go on. A node's status, which is only displayed, travels as opaque bytes inside its report: a new role or figure cannot make a
voter unreadable to the code that decides on recovery. One test lists each enum's variants and fails if one has no golden message.

## Two secrets

The usual scheme signs with one secret and accepts two, which takes three rolling restarts: accept the new, sign with the new,
drop the old. Our caller sends a proof for each of its secrets, and the callee answers with one that they share. That costs 32
bytes a connection, and two restarts are enough.
