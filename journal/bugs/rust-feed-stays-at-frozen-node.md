# A Rust feed whose `next` is one arm of a `select!` never leaves a frozen node

**Fixed.** An independent check of the clients found it.

A Rust feed whose `next` is one arm of a `select!` never leaves a frozen node (N102, N97).

`Events::next` says that its future may be dropped, but each drop begins the 25 s of allowed silence anew.
Readers whose other arm ticks every 5 s get no event and no error. Control: readers whose other arm never ticks.

## Fix

The stream itself remembers since when it has been silent, and a task that outlives a dropped `next` opens the following one.

## Test

`silence_is_noticed_though_every_wait_is_dropped` in `crates/client/src/events.rs`.

## Cost

None.
