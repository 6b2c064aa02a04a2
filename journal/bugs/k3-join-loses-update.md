# Two arms of a join lose an update in an isolated method

**Fixed.** An independent check of the rules for money found it.

K3. Two arms of one `join` in an isolated method each add 100. The call gets 200, and the wallet has gained 100.

Promise: D122. Takes: plain use. Each arm reads, waits and writes. docs/guide/sdk.md has a sentence that admits it.
Cause: crates/kernel/src/tasks/isolation.rs. The watch is for a task, whose own writes never overtake it.

**Fix.** The SDKs tell the arms of an isolated method apart by their waits (`arms.rs` and `arms.ts`). An arm that read the actor before its wait fails with `write_conflict` if it writes after another such arm has. Apps must be built again.

**Tests.** `two_arms_that_each_read_wait_and_write_conflict_and_others_do_not` and `both_hold_in_typescript`.

**Cost.** In Rust the whole actor is one place, so two such arms conflict even if they use different fields. A value that was read once, before the join, is the method's own to use twice, as it is without a join.
