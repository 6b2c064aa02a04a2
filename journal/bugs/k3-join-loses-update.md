# Two arms of a join lose an update in an isolated method

**Fixed in part.** An independent check of the rules for money found it.

K3. Two arms of one `join` in an isolated method each add 100. The call gets 200, and the wallet has gained 100.

Promise: D122. Takes: plain use. Each arm reads, waits and writes. docs/guide/sdk.md has a sentence that admits it.
Cause: crates/kernel/src/tasks/isolation.rs. The watch is for a task, whose own writes never overtake it.

**Fix.** In an isolated method, an arm of `join`, `join_all`, `Promise.all` or `Promise.allSettled` fails with `write_conflict` if it overwrites a field or a row that it had read
and that another arm has written since (`arms.rs` and `arms.ts`). A change in place, such as `+=`, is no conflict. Apps must be built again.

A first fix took any write after a read and a wait for a lost update. An independent check showed that this stalled sound joins, and that it missed an arm which read twice or whose rival had not read.

**Tests.** `lost_updates`, in both languages.

**Cost.** Rust's `#[actor]` reads the closures of an isolated method to see which fields they assign to. One that it cannot see, or that uses the state as a whole, counts as overwriting every field.

**What remains.**

- An arm that reads a place again after its wait, and then writes the older value all the same. It makes the same reads and writes as a sound arm, and the promise that a method's own writes are no conflict holds too.
- Futures that run side by side in any other way, and in Rust a field that is overwritten through one of its own methods.
- Reads and writes beyond the bounds in those two files.

`an_arm_that_looks_again_and_writes_the_older_value_conflicts` shows the first, and is expected to fail.
