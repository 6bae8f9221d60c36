# An earlier user's number released a write during a hold

- **Found by** a model, in a test of holds (KB131).
- **Showed:** During a hold, a device's user wrote and chose the number 2. An earlier user signed in again with no clear. The checkpoint that ended her timed grant was from before the hold, and carried her assigned number. So the edit left the screen.
- **Cause:** Numbers are kept by user, and an SDK awaits one by device. Only the leader knew who had asked last.
- **Fix:** The leader publishes the number that a device's last user chose, in a bucket of its own, which goes when that entry is forgotten. An earlier checkpoint carries no number if it would pass one that was chosen after it.
- **Test:** `a_change_of_user_and_mode_in_a_hold_releases_no_write`.
- **Cost:** One more op for each new checkpoint request. Such a tablet now keeps the ended grant's rows until the hold ends, like any that has written in one.

| Option | Judgement |
| --- | --- |
| No number in any earlier checkpoint | It takes the number back from every tablet |
| Lift the second user's numbers above the floor | The floor can pass them again before the hold begins |
| Publish it only after a change of user | The leader does not know of a user who was only enrolled, and never asked |
