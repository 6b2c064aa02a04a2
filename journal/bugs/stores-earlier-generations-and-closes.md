# Four small faults with a store's generations and closes

**Open.** An independent check of the fixes to restores found it.

- **The cause.** See each.
- **A dropped close comes back.** A recovery lists the latest close again after it was deleted, since the store still describes it. That came with [the fix for forgotten closes](recovery-forgets-a-close.md).
- **Old damage stops a restore.** A damaged `archive.json` of an earlier generation stops a restore from a whole later one, which is compared with it. That came with [the fix for unfilled stores](restore-soon-after-recovery-loses-old-history.md).
- **An export lacks closes.** `crank history export --from` reads only the first generation's.
- **A revocation always reports failure.** Once no node has `--archive`, `crank token revoke` revokes and exits with 1, since the map still names a store.
