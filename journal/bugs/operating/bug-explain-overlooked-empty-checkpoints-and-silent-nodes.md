# `explain` overlooked empty checkpoints and silent nodes

A model found both, in a test of the operator's commands.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A connected tablet was revoked, emptied, and went offline. After `--undo`, `explain` said that it "was sent the row as it is now". | Any completed checkpoint after the row's last change counted as a delivery. | A connection says whether its last checkpoint was a revoked device's, and that has its own sentence. |
| With the node that had served her down, it said that a user does not subscribe to a stream that she has. | With no request known, it assumed an empty one, and reported that one's denials as hers. A note named the silent node, but the verdict did not. | Unless a known request gets the row, the verdict is "It is not known", with `is_unknown` in the JSON. An assumed request's denials are left out. |

| Option for the silent node | Judgement |
| --- | --- |
| Refuse the whole question | A failure is when `explain` is needed, and the row's half of the answer is still right. |
| Keep each device's request in the voters' list of devices | Requests hold claims, and two million of them would be stored on every voter, to be erased too. |
| **Say that it is not known** | Chosen. `--claims`, `--parameters` and `--subscribe` still give a firm answer. |

**Tests.** `an_emptied_device_is_not_said_to_have_the_row_after_an_undo` and `a_user_is_not_said_to_lack_a_row_while_the_node_with_her_request_is_silent`.
