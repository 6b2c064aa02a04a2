# Every cancel of a request gets 504 in a healthy cluster, if two callees each poll by a call and then a forward to themselves

**Fixed.** An independent check of cancels found it.

Every cancel of a request gets 504 in a healthy cluster, if two callees each poll by a call and then a forward to themselves.

Promise: N55 and N58, in docs/guide/waiting.md. It is a variant of K64.
Takes: plain use. The control has one such callee.
Cause: crates/kernel/src/crank/cancel/kept_replies.rs stops a task only after 16 calls of its own, and each forward begins a new task.

**Fix.** A task that may have been forwarded to stops at its next reply, however few calls it has made.

**Test.** `so_are_callees_that_forward_after_each_call`.
