# An expiry counted as a window

- **Found by** a model, in a review of the manual.
- **Showed:** With `until - now() > interval '0'` on a joined parent, access did not end while the source was away. With `until > now()` it did.
- **Cause:** Any shift of the clock made a condition a window, and nodes end only grants.
- **Fix:** It is refused, with what to write: on a joined parent if the shift is zero or ahead and the column has no other bound, and on a synced row if it is zero.
- **Test:** `an_expiry_that_would_count_as_a_window_is_refused`.

| Option | Outcome |
| --- | --- |
| Read it as a grant | A stored config would get other buckets, so it needs a new revision of the language. The stored one would go on leaking until a deploy. |
| Make every window a grant | Each row of a 30-day window would be stored twice |
| **Refuse it** | A stored config is held, and the rewrite is exact |

`until > now() - interval '5 minutes'` has just the form of `made_at > now() - interval '30 days'`, and stays a window.

That windows and timed masks stand still while the source is away is no wrong state. A checkpoint is the source at one commit, and `now()` is that commit's time.
