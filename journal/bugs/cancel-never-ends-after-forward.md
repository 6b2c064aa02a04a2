# A request that was forwarded to another kernel cannot be cancelled while its handler makes one call after another

**Fixed.** An independent check of the rules for money found it.

A request that was forwarded to another kernel cannot be cancelled while its handler makes one call after another. Every cancel gets 504.

The handler changes nothing: it asks another actor in a loop. All kernels are up, nothing is paused, and no HTTP request is open.
The same handler is cancelled in milliseconds if it was called, or was forwarded to within the request's kernel.
It is one chain with one call open, so it is not the case of two callees that journal/cancelling.md admits.

Promise: N55 ("A cancel ends all the handlers that the request waits for, on any kernel") and N58 (what a cancel waits for), in docs/guide/waiting.md.
Takes: plain use. `.forward()` to an actor on another kernel, whose handler calls on with no sleep, such as a long job or a poll.
Cause: crates/kernel/src/crank/cancel.rs, `ask` and `seek`. The ask that may decide always goes to the kernel that the call was first
sent to, which says `NotHere`. The search finds the handler, but its asks never decide, and such a task agrees only when it has no call open.

**Fix.** Under rules 3, a task that is asked and has made over 16 calls stops at its next replies, and so comes to agree. See [the design](../cancelling.md#tasks-that-never-rest).

**Test.** `handlers_that_call_on_and_on_are_cancelled_side_by_side_or_after_a_forward`.
