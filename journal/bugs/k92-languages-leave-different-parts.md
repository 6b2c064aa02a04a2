# K92: Rust and TypeScript leave different rows at the parts of a split actor

**No bug.** An independent check of replaced tests found that this difference had never been examined.

The guess was that kernels give turns by fuel, which the languages use differently. To test it, `crates/kernel/tests/kernel/twins.rs` was made to compare every part's accounts after every order.

| Kernel | Result |
|---|---|
| As it is | The parts first differ at order 268 of seed 1 |
| Changed to charge each run of a guest at most 1,000 fuel | They are equal after all 300 orders of all 8 seeds |

So in these runs the difference comes only from fuel, and not from the SDKs. Nothing promises which part holds an amount. The test stays as it was, and compares answers, totals, and the accounts of a whole actor.
