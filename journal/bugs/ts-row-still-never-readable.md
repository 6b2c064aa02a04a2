# A TypeScript row that grows after a wait can never be read

**Fixed.** An independent check of the fix of [ts-state-never-readable](ts-state-never-readable.md) found it, and that file has its cause and fix. The test is `a_row_that_grows_after_a_wait_stays_readable`.
