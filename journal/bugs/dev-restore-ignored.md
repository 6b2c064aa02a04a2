# The manual's rehearsal of a restore, `crank dev --restore EXPORT`, passes without reading the export if the folder has been used before

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/dev-restore-ignored.py) is expected to fail.

The manual's rehearsal of a restore, `crank dev --restore EXPORT`, passes without reading the export if the folder has been used before.

The first rehearsal restores Monday's backup. The next names Tuesday's, whose history files are gone. It prints "The cluster serves", warns of nothing, and serves Monday's data.
The control tries the same broken backup in a fresh folder, and is refused.

Promise: D90, and "To rehearse, use `crank dev --restore EXPORT`" in docs/operations/backups.md. Only --help says that a cluster that exists takes no notice. Takes: a second rehearsal in one place.
Cause: crates/cli/src/dev/plan.rs, `Plan::check`, refuses a changed --nodes or --kernels, but does not look at --restore.
