# Stages of CI passed without running

**Found by** a model, by reading `scripts/test`.

**The problem.** The stages `versions` and `sources` printed "Skipped" and passed if a server was missing and there was no micromamba. The release workflow installed neither, so a tag would have been
published with none of about 200 tests of MySQL, MongoDB, other versions of Postgres and S3. No stage ran an older program at all: the one test of a rolling upgrade needed a variable that CI never set.

| Option | Verdict |
| --- | --- |
| Fail only when `CI` is set | A developer's "All stages passed" would still mean less than it says. Whoever lacks a server can name the other stages. |
| **A stage that cannot run fails, everywhere** | Built. It deletes `skip`. The workflow installs micromamba with the runner's conda, and fetches the whole history. It has not run on GitHub. |

## Building the last release for the new stage

| Option | Verdict |
| --- | --- |
| Download the published program | CI reaches no release page, and the test would depend on one |
| Commit the program | 100 MB in the history for each release |
| Build the commit in a target folder of its own | It compiles every dependency again, which is most of a cold build |
| Build it in the same target folder | Cargo names a workspace crate's files by its version and its path within the workspace. Both are equal until the version is raised, so one build would overwrite the other, or be taken for it. |
| **The same, with `RUSTC_WORKSPACE_WRAPPER=env`** | Built, as `scripts/build-last-release`. Cargo adds the wrapper to the names of the workspace's crates alone, so only those are compiled again. It compiled those and no dependency, in 20 minutes of processor time: 4 minutes with 8 jobs on a busy machine. |
