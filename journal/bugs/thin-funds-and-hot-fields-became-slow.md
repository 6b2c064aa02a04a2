# Thin funds and hot fields became slow

Found by a comparison with `627c58c1`. No answer was wrong.

- **How it showed.** `paced-thin` had twelve times the p99. `clearing` answered 17% fewer, with twice the p99.
- **Cause.** One late batch split a thin firm, locked its cash, or had its leader shorten batches, and refusals then starved in one lane. A hot lock refused a fixed number of clients, and stood idle while they paused.
- **Fix.** [The entry](../thin-funds-on-busy-machines.md) has each change with its figures, and what is left.
- **Tests.** The last two of `kernel/scarce_assets`, `uneven_batches_…` in `bench/kernel/tests/surge.rs`, and the clients in `hot_fields.rs`.
