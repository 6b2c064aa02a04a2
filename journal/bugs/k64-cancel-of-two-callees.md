# Every cancel of a request gets 504 in a healthy cluster, if two callees of its task each make one call after another

**Open.** An independent check of the rules for money found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/money/k64-cancel-of-two-callees.py) is expected to fail.

K64. Every cancel of a request gets 504 in a healthy cluster, if two callees of its task each make one call after another. With one callee it takes milliseconds.

Promise: N55 and N58, in docs/guide/waiting.md. Takes: plain use.
Cause: crates/kernel/src/crank/cancel/task.rs, `advance`. Neither callee may decide, and neither agrees while it has a call open.
