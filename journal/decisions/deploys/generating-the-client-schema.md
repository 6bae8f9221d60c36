# Generating the client schema

An app declares the tables and columns that it expects, and PowerSync's users generate that declaration from their sync
config. Its CLI asks the service's admin routes, which we do not serve. So an app that moved here had to keep its schema
in step by hand.

This entry was written afterwards, from the code and from the commits "Say which condition denies a row, who gains from
a deploy, and the client schema" and "Document the release, and sync an SDK with a generated schema". They record no
option that was built and lost, and no measurement.

## What was built

`bucketsync generate schema` asks the leader, through `GET /admin/client-schema`. The leader has both things that it
takes: the active plan, and the tables as ingest last saw them. So it reads nothing from Postgres, and a read-only token
may call it.

| Question | Answer in the code | What follows |
| --- | --- | --- |
| What type has a computed column? | The review's type inference says, as it does for `validate`. | There is no second set of rules for types. A type that it cannot work out is `text`. |
| What if two queries fill one client table? | Columns are merged by name. Types are ordered integer, real, text, and the greater wins. | Each type can hold the values of those before it. |
| Where is the code made? | In the command. The node returns only JSON. | A new language needs no upgrade of the cluster. Each is five strings around the tables and columns. |
| What of a name that is a keyword? | Names go only into string literals. | None can clash, and a literal's escaping is all that each language needs. |
| What of a name that the SDKs refuse? | It is left out, with a warning. | One such name would make an SDK refuse the whole schema. |

The dry run of a deploy uses the same schema, for the active config and the new one, to list the columns that tablets
would newly get.

## What is tested

`testing/sdk/generated-schema.test.ts` imports the `js`, `js-legacy` and `ts` output into the Node SDK, syncs, and
compares the rows with Postgres. A unit test checks the escaping in five languages. The Dart, Kotlin, Swift, .NET and
Rust output has not been compiled.

The schema is that of the active config, so it cannot be made for a config before its deploy, and a table that does not
exist yet is missing from it.
