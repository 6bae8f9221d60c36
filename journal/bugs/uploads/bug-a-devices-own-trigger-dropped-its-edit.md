# A device's own trigger dropped its edit

**Found by.** A tester, with one device and no other writer. Our own fix of 0.5.0 had caused it.

**How it showed.** A new task made a trigger set its project's `state`. The device then marked the project done. Under `'server-wins'` that edit was confirmed, and neither stored nor kept. Under the default
rule it was refused because "someone else" had changed the column.

**Cause.** What a trigger writes is unseen by the device, so it counts as a conflict. But it was judged as another person's work, which `'server-wins'` may prefer in silence.

**Fix.** Such a conflict is a kind of its own. It is never dropped, and its reason names the device's earlier change.

The first fix asked whether the device knew everything before its effect. Its tester restarted the app between two such effects, after which the stamp no longer shows that, and the edit was dropped again.
It now counts as another person's work only if the stamp shows that.

Letting the later write win is what the user of this app meant. We kept the conflict, because the same shape is a rule such as "an overdue task puts its project on hold", which the edit would undo unseen.

**Test.** "what an upload's trigger writes to another row is not taken as seen", in `testing/sdk/uploads/tables.test.ts`. Both variants failed before the fix.
