# Leads on upgrades

The testers of 0.5.0 suspected these, and had no case for them.

| Lead | Outcome |
| --- | --- |
| While a deploy of 0.4.1 waits for its migration, the active config is not fitted again | A leak: the claim 1 went on matching the member `true`. The active config now takes its fit in place. The test is `upgraded_rows::a_deploy_that_waits_for_its_migration…`. |
| `verify` found a difference after an upgrade, for a comparison with a constant of the type `time` | A table is now [checked if any query on it computes](../upgrades/bug-upgrade-kept-rows-of-old-casts.md), so no list can miss a form. That query was not run again. |
| A config of 0.4.1 that has gained shards may be compiled for one source on empty disks | By reading, no longer: the source's record has [the config's meaning](../../decisions/deploys/one-stored-meaning.md), with its sources. |
| The undoing of a refused deploy gives a displaced config of 0.4.1 the source's meaning of NULL | By reading, no longer: the displaced config is stored with its meaning. |
| The deploy that `status` asks for after a restore is refused if the config is of 0.4.1 and depends on NULL | By reading, no longer, where the record names that text: the deploy then gives it the meaning that it had. |
| `validate` names no id that changes because it is made of an infinite time or NaN | Not changed. |
| NaN's stand-in reaches tablets in text | It does, with no upgrade: `f \|\| '-' \|\| id` gives `9999999999999999999e999 NaN-5`. **Open.** |
