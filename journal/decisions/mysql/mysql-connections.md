# MySQL: the connection and the values

## The problem

The plan was `mysql_async` 0.37.1 for connections, with our own value decoder and decompression, since its decoder gets `MEDIUMINT`,
negative `TIME`, year 0 and JSON wrong. Reading its source before writing any code showed that two requirements cannot be met on top of it.

| Need | What `mysql_async` does |
| --- | --- |
| Inflate a compressed transaction event by event | Its binlog stream inflates the whole payload before it returns the event, and drops any error. It gives no access to raw packets. |
| `cacert` with no check of the name, which is what PowerSync's settings mean and what MySQL's own certificate needs | It skips the name by looking for `NotValidForName` in an error's text. rustls 0.23.49 prints "certificate not valid for name". It takes no verifier of ours. |

## Options

| Option | Why not, or why |
| --- | --- |
| `mysql_async` throughout | Fails both needs. |
| It for queries, and our own connection for the binlog | The binlog's connection needs a login, TLS and queries anyway, so everything would exist twice. The second need still fails. Not built. |
| **Our own framing and login, on `mysql_common`** | Chosen. That crate is the protocol half of `mysql_async`, and gives handshakes, scrambles, tagged GTID events and collations. The rest is about 500 lines, and shares Postgres's TLS verifier. |

Its RSA code panics on a key that it cannot parse, so the password is sealed with aws-lc-rs.

## One path for values

Two decoders, for the query protocol and for the binlog, would have to agree on every type for ever. So the stream *prints* each binlog value as
the server would, and one decoder reads that text. Copies ask for no conversion of character sets, so both sides decode the same bytes.

A test fills 1,500 rows of about 90 columns at random on three versions, and compares the two texts. Its first run found one mistake: the line
breaks in the base64 of a binary value within JSON are escaped, and we wrote them raw. Doubles within JSON needed MySQL's rule for when to use an exponent.

Three things cannot be had by printing:

- The query protocol rounds a `FLOAT` to six digits, which is what PowerSync's copy sends. We select `column * 1e0`, and so give what its stream sends.
- The catalog shows `?` for an `ENUM` label's four-byte characters. A streamed label with a `?` has its row fetched.
- A `DECIMAL` becomes a real, but a key is filed under its text, so two long keys never collide.

## Collations

Nearly all MySQL text ignores case, and the review of a sync config flagged every comparison of such a column. Comparing as MySQL does would
need its collations in bucket names, and would differ from PowerSync. Refusing would refuse `status != 'archived'`, which configs are full of. So
text is compared exactly. An equality that grants rows can only miss some, and is silent. A negation or an ordering can give out more, and gets a warning.
