# What identifies a definition

## The problem

A deploy should make tablets download only what changed. So each definition needs an identity that changes whenever its
buckets' contents would, and otherwise never: not with a comment, a rename, or a new release. A false change costs a
download by the whole fleet. A missed one leaves old rows under a name that promises new ones.

## Options

These were weighed, not measured.

| Hash of | Fault |
| --- | --- |
| the YAML or SQL text | Changes with layout. A stream's text also holds its subqueries, so editing who may read a bucket would resend what is in it. |
| the parser's tree | The same, and it changes when the parser is upgraded. |
| the row's half of the plan, in our own canonical form | Chosen. |

The form holds the table, the columns, the row's filters (sorted), the keys and the value options, plus a number to raise
if evaluation ever changes. A test pins two fingerprints, so a release cannot change them by accident.

Keys are ordered by the row's side of each equality. Ordering by the user's side would let more queries share a bucket,
but an edit to a subquery could then reorder the keys and rename every bucket.

One result was not planned: an edition 2 bucket definition that is rewritten as a stream keeps its buckets, because both
compile to the same half.

## Which queries share a bucket

Take three queries over a user's 38 work orders.

| Sharing | Buckets | Adding a fourth such query resends |
| --- | --- | --- |
| none | 114 | nothing |
| within a stream (chosen) | 38 | that stream, or nothing if it gets a stream of its own |
| across streams | 38 | all that share the buckets, wherever it is put |

Every bucket is a line in each first checkpoint and a position to keep for each connection, so no sharing taxes the main
job for the sake of a rare one. Sharing across streams lets one edit resend another's rows. Sharing within a stream leaves
the choice with the author. Definitions that are equal in full are stored once in any case.

Queries share only if exactly the same routes reach them. With that rule broken on purpose, the comparison with SQLite
failed at its fifth seed.
