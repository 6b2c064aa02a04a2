# After a recovery, a request that had written nothing changes a field unlisted

**Fixed.** An independent check of [the redo](../redo-by-steps.md) found it. A confirmed `charge` had taken nothing, since a lost request had exempted the account. After the recovery it had taken 100. The report listed only the lost exemption.

- **The cause.** By reading: `is_among` in `redo/src/comparison.rs` asks only whether the first run's effects are among the redo's, so what only the redo stores is never seen.
- **The fix.** A run is known by its dealings. If it stored nothing at first and now does, its request is listed as `stored`. Comparing both ways would also list every request whose last steps had yet to run when the history ends.
- **The test.** `a_run_that_stored_nothing_and_now_does_differs`, in `comparison.rs`.
