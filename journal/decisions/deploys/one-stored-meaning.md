# A config has one stored meaning

**Problem.** One text gives other rows under another layout, or another default for NULL. A catalog has both, but the history, the source's record and the undoing of
a deploy knew only the text, and compiled it for the present. Testers found five bugs there.

**Design.** A `Meaning` is the default for NULL and the layout. `admission::compile` takes one, and only an operator's deploy or an edited file makes a new one.

| Path | Takes the meaning from |
| --- | --- |
| `rollback` | The history, on the leader. A config that no longer fits the sources is refused. |
| Undoing a refused deploy | The active catalog, or the note of the displaced one |
| Restored or empty disks | The `ConfigId` in the source's record |

**Options that lost.**

- *The whole catalog in the history.* Its joins, seals and fit decide buckets and not rows, and have to follow the tables as they are now.
- *The whole layout in the record.* The record is written often, and a layout has up to 128 sources. A hash tells that a deploy was lost. To compile the text again,
  it is enough to know whether tags had a meaning, since they keep it whichever shards come and go. So after a loss of every disk, a shard that was waiting for
  a deploy under a config for several sources is read at once, if the text fits it.
- *Give a bare text its earlier meaning of NULL,* for the `rollback` of older programs. The same request may be a deploy that means the opposite, so it is refused.

**Earlier releases.** A mark with no layout matches any. The first leader of this release completes it under the same version. A version in the history has no layout
either, unless it is active or on standby. In a cluster that has had several sources, a rollback to such a version is refused, with the commands to deploy its text.
