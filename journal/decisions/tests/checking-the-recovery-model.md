# Model-checking the code that decides

## The problem

The layer over Raft is our riskiest code. The simulation found its bugs at rates of one in 6,500 and one in 19,700 seeds, and missed
two planted ones altogether. Those two safeguards rested on argument.

## Options

| Option | Why not, or why |
| --- | --- |
| TLA+ | Not tried. It would check a second description, and the bugs so far were in details that I would have left out of one. |
| stateright's actors, with real messages in flight | Not tried. Five nodes with a message queue each are far beyond a test's time. |
| **stateright over the real decision functions, with Raft reduced** | A step is a whole exchange. Delay is kept only where recovery depends on it. |

What may be late in the model: a counted vote and an acknowledgement outlive their voter's restart; an admission, an invitation and a write
to the record arrive at any later time; one survey gathers its reports one by one. A leader is never told that it is deposed. Each scenario
has a budget of restarts, campaigns and so on, and is searched to its end.

The product has no switch that turns a safeguard off. The model removes one by skipping a check of its own, or by hiding from the real
function what it would go by.

## Results

2.5 million states in ten searches. With the weakened searches, they take about 25 s and 80 CPU seconds, in 600 MB.

| Removed | Shortest story found |
| --- | --- |
| Distrust of the disk | A voter restarts and votes again in the same term: two leaders. |
| A new entry for admission | The same, by way of a leader that names an old entry. |
| The admission's term | A deposed leader commits with the admitted voter's help. Needs five voters. |
| The watermark | After a cold start, two short logs elect each other past the coordinator. |
| The incarnation in messages | A new leader writes over a voter that is still in the old incarnation. |
| The nonce | A voter reports, is admitted by the old leader, acknowledges, forgets, and accepts the old invitation. |
| The most advanced log | A lagging voter coordinates. |
| The generation in a log's rank | A high term from before a cold start outranks what was committed after it. |
| Dropping entries at a fork | A returning voter keeps an applied entry that the cold start lost. |
| The recorded voters | An emptied first node founds a cluster beside the one that it grew into. |
| The record before the old voters go | The same. |
| Compare-and-set | The same, when the founder and the leader write the record at once. |
| Confirming before a leader writes the record | A deposed leader puts the old voters back, and they start. |
| Every voter, if there is no record | A replaced voter and an emptied one start beside the present ones. |

## What surprised me

- **The watermark's rule on votes did not matter for admissions.** Without it, 2 million states of admissions and elections
  were all safe. The majority that committed the latest watermark refuses a short log anyway. It matters in a cold start, where only
  the coordinator holds the watermark.
- **Reading the record before the survey is not needed for safety** in any scenario that I tried. I had it on the list. It stays, since
  it keeps two founders from leaving data of two histories, which would call for an operator.
- **The first breach was in my property.** A coordinator used an old report of a sound voter, which had since rejoined the old
  leader, and a restored one accepted. An entry was lost with a sound holder "invited". That voter took no part, so it is the
  allowed case of one absent and one restored. The property now counts only voters whose nonce is still current.
- Depth-first search found stories of 15 to 20 steps with much noise. Breadth-first gave 5 to 14, and is used for the weakened models.

## What it does not show

It checks safety, not that the cluster ever starts. The budgets are small: at most two cold starts, one restored disk, and one change of voters. It leaves out `voters recover`, read replicas, trimming,
two processes under one name, and a record that is rolled back. openraft itself is taken to be Raft.
