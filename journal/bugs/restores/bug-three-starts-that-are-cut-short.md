# Three cold starts that are cut short need an operator

**Open.** The simulation found it, with `--seed 750006275`. It fails on b281efb5 too. Nothing is lost, and `status` names the command that ends the wait.

## How it shows

Under steady faults, one voter began a cold start, another began a second without it, and the first began a third. The first two each left entries on their coordinator alone. So the two logs differ,
the record names the lower one's latest start, and neither is on a majority. That is a dispute, which only an operator settles.

## Options

| Option | Outcome |
| --- | --- |
| A start that has had no leader does not count as the record's word | Not enough: the higher branch still lacks a majority. |
| Then trust the ranks, since the record put the starts in order | Nothing shows that it was the same record throughout. After a lost record and a clock that went back, this would drop the later branch, which is the loss that disputes prevent. |
| The record lists the starts that it has seen | It should be safe, and is the one to try. It changes the record and the model. Not built. |

## Test

`known_issue_three_starts_that_are_cut_short_need_an_operator`.
