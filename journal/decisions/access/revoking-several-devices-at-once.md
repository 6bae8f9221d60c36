# Revoking several devices at once

## The problem

Revoking a device refuses its user's tokens, so the user's other tablets are asked for a new one, and an SDK then drops its old one. If one of those is stolen too and has no stream open, it can
[never be told](../../bugs/access/bug-a-second-device-reconnected-and-was-never-told.md) to delete its rows. A node cannot tell it from an honest tablet. The operator can, but a command took one client id, and the manual's
way round took three commands in the right order.

## Options

| Option | Judgement |
| --- | --- |
| The command sends one order for each device with `--keep-tokens`, and then refuses the tokens | It needs no change to the leader. But a failure half way leaves the thief's token good, and the admin API's callers would have to do the same. |
| A new kind of order, with a list of clients | The log, the archive and the source's record would need a new form, and an undo of one device would have to split it. |
| **One order for each device, in one entry of the log** | Chosen. An entry holds a list of orders already, and a node applies it whole. Each can be undone by itself. |

`--client` can be repeated up to 100 times, and the API takes `client_ids`. If any order is refused, all are. An empty `client_ids` is refused, since it would otherwise revoke the whole user.

A device that is found to be stolen only later can still have dropped its token. `known_issue_a_second_stolen_device_drops_its_token` keeps showing that.

**Tests.** `stolen devices that one command names all keep their tokens, and are emptied`, on a stock SDK, and `several_devices_get_their_orders_together_or_not_at_all`.
