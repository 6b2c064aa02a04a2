# Two arms of a join lose an update in an isolated method

**Fixed.** An independent check of the rules for money found it.

K3. Two arms of one `join` in an isolated method each add 100. The call gets 200, and the wallet has gained 100.

Promise: D122. Takes: plain use. Each arm reads, waits and writes. docs/guide/sdk.md has a sentence that admits it.
Cause: crates/kernel/src/tasks/isolation.rs. The watch is for a task, whose own writes never overtake it.

**Fix.** An isolated method cannot write its actor inside a join, or while another of its awaits is open, [in Rust](../rust-transactions.md#joins) or
[in TypeScript](../typescript-transactions.md#joins-in-workflows). The rest of this page is about the guess that this replaced, and why no guess could be right.

**The guess.** In an isolated method, an arm of `join`, `join_all`, `Promise.all` or `Promise.allSettled` fails with `write_conflict` if it overwrites a field or a row that it had read
and that another arm has written since (`arms.rs` and `arms.ts`). A change in place, such as `+=`, is no conflict. Apps must be built again.

A first fix took any write after a read and a wait for a lost update. An independent check showed that this stalled sound joins, and that it missed an arm which read twice or whose rival had not read.

**Tests.** `lost_updates`, in both languages.

**Cost.** Rust's `#[actor]` has the closures of an actor with an isolated method say which fields they read and assign to.

**What remains, and why no fix is possible.** The runtime sees reads and writes, but not which read a written value came from. A method's own writes must not conflict, so it has to accept every order of them that a sound method can make.

- An arm reads a place again after its wait, and then writes the older value plus 100. A sound arm that raises the cash to at least 100 makes the same reads and the same write.
- Futures are run side by side by the app's own code. Nothing then says which of them reads or writes, and one sound future that sets a field twice looks the same.

`an_arm_that_looks_again_and_writes_the_older_value_conflicts` is expected to fail. Reads and writes beyond the bounds in those two files are not watched either, since a handler's memory is bounded.

**What remains in TypeScript alone.** An arm that assigns to a member of a field, as in `this.lid.coins = old + 100`, still loses the other's update. To the SDK that looks like `+=`.
Proxies told the two apart, and were removed because [they gave sound programs wrong data](ts-arm-removes-wrong-item.md). `an_arm_that_overwrites_a_member_of_a_field_conflicts` is expected to fail.

**What remains in Rust alone.** The SDK used to take any doubt for a conflict, which [stalled sound joins](rust-sound-join-stalls.md). These now go through, and may lose an update:

- An assignment to an item, as in `it.slots[i] = old + 100`, or through a reference, or as a `match` arm without braces.
- An assignment of a constant, as in `it.cash = 0`. A flag that every arm sets looks the same.
- A read or write in a closure that is outside the `#[actor]` block, or that uses the state as a whole.
- An update that the other arm made with a method such as `push` in a closure that names several fields, or to a struct around the member that is overwritten.

`two_arms_that_overwrite_one_item_of_a_list_conflict` is expected to fail.
