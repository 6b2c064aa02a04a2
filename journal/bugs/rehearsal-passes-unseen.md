# `crank upgrade cluster --check` passes without looking at anything if its exchange was used by an earlier upgrade

**Open.** An independent check of backups and upgrades found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/backups/rehearsal-passes-unseen.py) is expected to fail.

`crank upgrade cluster --check` passes without looking at anything if its exchange was used by an earlier upgrade.

An upgrade is made, and the operator takes the way back. The old cluster then gets something that stands in the way. A rehearsal with the
same exchange says at once "Nothing stands in the way of the upgrade", and exits with 0, though no node has taken part.

Promises: N184, D141.
Takes: an exchange that was not deleted afterwards, as the manual says it should be. Other leftovers there are refused.
Cause: `direct` in crates/cli/src/upgrade/cluster.rs returns early on `Phase::Converted`, and `is_result_of` ignores `job.check`.
Control: the same rehearsal with an empty exchange names the missing history.
