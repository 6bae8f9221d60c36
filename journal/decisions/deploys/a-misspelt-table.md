# A deploy may not trade a table for a typing mistake

## The problem

Following the install guide, we changed `todos` to `todoz` in the one stream and deployed it. The command
printed a warning and "Sync config 2 is active". The old definition was dropped and the new one was empty, so every
tablet would have deleted its rows. Correcting the name gave the buckets a new prefix, which means a full download.

The warning was deliberate: a team may deploy a config just before the migration that creates its table.

## Options

| Option | Verdict |
| --- | --- |
| Keep the warning, and rely on `validate` | It scrolls by after the harm is done. |
| Refuse every missing table | Breaks deploying ahead of a migration, and a first start on an empty database. |
| A `--force` flag | A restart with an edited file has nowhere to put it. |
| Refuse a missing table only if the config also drops an active definition | Chosen. A config that only adds takes nothing from anyone. |

`validate` treats any missing table as an error, since it changes nothing and is run to find such mistakes.

## The first fix was not enough

It checked at the moment of the request. A test that restarts a node with the misspelt file failed: the node offers its
file before ingest has read the source's catalog, so there was nothing to check against. The same rule now also guards
the switch itself, and holds such a deploy back with its reason in `status`.
