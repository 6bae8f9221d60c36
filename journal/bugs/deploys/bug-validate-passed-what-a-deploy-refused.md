# `validate` passed what a deploy refused

A parent that ends by a shifted clock, as in `order_id IN (SELECT id FROM orders WHERE … until > now() + interval '1 hour')`, passed `validate`.
A first start with it served nobody, and an upgrade held its readers. The changelog had told operators to run `validate` to learn just that.

## Cause

That fault is found in a plan, and exists only if the parent is joined at ingest. `validate` planned no joins. A deploy planned those that the cluster's past
allowed, and a dry run dropped ambiguous parents before its review, where a deploy did so after. So there were four plans, and each could have its own verdict.

## Options

| Option | Verdict |
| --- | --- |
| Let `validate` plan joins as a first start does | It mends the case. But a stream that is in service unjoined would still be deployed where `validate` refuses it, and then be held after a loss of the disks. And one form is a fault only when unjoined. |
| Leave such a parent unjoined, which is correct | The best for a new config. But a config that 0.4.0 joined would pass `validate` and be held, unless the upgrade deployed it again unasked. |
| Refuse the form in every lookup | It would refuse memberships that are never joined and work today. |
| **Give every plan the faults of the config's two extreme plans** | Taken: with every join that the config allows, and with only those that it asks for. The verdict then depends on the text and the tables alone. It costs two more compilations in each review of a config that reads the clock. |

The error now also names `join_at_ingest: false`, which makes the query right as it stands.

## The same mistake elsewhere

| Difference | Now |
| --- | --- |
| `validate --offline`, `test` and `generate` never looked for faults of the clock, though those need no source | They call `Plan::check`, as the `deploy` command does |
| A config could pass the compiler's limits unjoined and fail them joined | `Plan::check` compiles both |
| A deploy's errors come from `Plan::review`, and an upgrade's from `Plan::faults` | A test compares them for 2,000 random configs, joined and not. It found no difference. |

What is left depends on what the cluster serves, which `validate` does not ask. docs/checking-a-config.md lists it.

## Custom write checkpoints

A config with the event `write_checkpoints` or `checkpoint_requests` passed with a warning, and the app's edits then vanished for as long as their upload was queued: 5 s in the trial.
To support them, ingest would have to read each client's number from a table, in commit order, in place of its own. They are refused instead. A stored config that has them is held,
like any other that a deploy would now refuse. To let it go on would have been a second verdict, and its app shows a wrong state.
