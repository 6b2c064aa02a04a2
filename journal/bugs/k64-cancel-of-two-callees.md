# Every cancel of a request gets 504 in a healthy cluster, if two callees of its task each make one call after another

**Fixed.** An independent check of the rules for money found it.

K64. Every cancel of a request gets 504 in a healthy cluster, if two callees of its task each make one call after another. With one callee it takes milliseconds.

Promise: N55 and N58, in docs/guide/waiting.md. Takes: plain use.
Cause: crates/kernel/src/crank/cancel/task.rs, `advance`. Neither callee may decide, and neither agrees while it has a call open.

**Fix.** Under rules 3, a task that is asked and has made over 16 calls stops at its next replies, and so comes to agree. See [the design](../cancelling.md#tasks-that-never-rest).

**Test.** `handlers_that_call_on_and_on_are_cancelled_side_by_side_or_after_a_forward`.
