# The status page cut its tables off on a phone, and dropped the selection

**Found by** an independent test of the page in Chromium, by a model.

**How it showed.** At 390 px, the Nodes table and Explain's three tables ran past the screen. They could be scrolled, but nothing showed that.
A node's or a bucket's name could not be copied, since the selection went within a second.

**Causes.** The Nodes table has 13 columns. And each refresh replaced every element, selected or not.

| Option | Why not |
| --- | --- |
| Hide columns on a phone | Whoever is on call with a phone wants the same figures |
| Narrow the first column, so that the next one shows that the table scrolls | That was the earlier fix, and the tables still looked cut off |
| Stop refreshing while text is selected | Old figures would pass for current ones |

**Fix.** Below 1,000 px each row is a block of labelled cells. A refresh keeps the nodes that have not changed, and knows a row by its first
cell. Moving a node unselects it, so when a ranking changes the other rows move around the selected one.

**Cost.** The Nodes table is about three times as tall on a phone.

**Tests.** "on a phone, no table is cut off" and "a refresh keeps the selected text", in `status-page.test.ts`.
