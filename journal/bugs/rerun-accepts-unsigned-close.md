# A second run of `crank snapshot` accepts a close that is not signed

**Open.** An independent check of clients' records found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/record/rerun-accepts-unsigned-close.py) is expected to fail.

`crank snapshot DEST --id ID --history PLACE` fails with "no majority of kernel 0 has signed it; run this again". Run again as
told, it exits with 0 and says nothing of signatures, though the history is as unsigned as before. The auditor's
`crank snapshot DEST --check --keys` then fails for a day that the operator was told is written.

Promise: a snapshot is written "with the signed history" (docs/operations/closing.md), N178, N179 and D112.
It takes: `--history`, and a first run that too few replicas sign. Here two of the kernel's three machines were replaced since the close.
Cause: `Options::write` in crates/cli/src/snapshot.rs looks at signatures only when it exports. The failed run has left its export
in PLACE, so `reaches_it` is true the second time, and both the export and the check are skipped.
