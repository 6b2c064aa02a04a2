# A Rust feed whose `next` is one arm of a `select!` never leaves a frozen node

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/connectors/rust-feed-stays-at-frozen-node.py) is expected to fail.

A Rust feed whose `next` is one arm of a `select!` never leaves a frozen node (N102, N97).

`Events::next` says that its future may be dropped, but each drop begins the 25 s of allowed silence anew.
Readers whose other arm ticks every 5 s get no event and no error. Control: readers whose other arm never ticks.
