# After a recovery, a request that had written nothing changes a field unlisted

**Open.** An independent check of [the redo](../redo-by-steps.md) found it. A confirmed `charge` had taken nothing, since a lost request had exempted the account. After the recovery it had taken 100. The report listed only the lost exemption.

- **The cause.** By reading: `is_among` in `redo/src/comparison.rs` asks only whether the first run's effects are among the redo's, so what only the redo stores is never seen.
- **A way to fix it.** Compare both ways on kernels that have lost nothing.
