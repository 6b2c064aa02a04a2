# One principal's messages fill a node's memory

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/k39-messages-fill-memory.py) is expected to fail.

K39. One principal's 400 small requests each wait for a reply, and then send 8 MB to a paused actor. The node takes it all, and aborts under a cap on memory.
Promises: D34, D105. Takes: an app that sends much at a reply, in many vats, and a receiver that is paused or slow.
Cause: crates/kernel/src/queue/mail/backlog.rs bounds no crank that a reply began, and `shortage_of_memory` in crank/admit/memory.rs judges only first steps.
