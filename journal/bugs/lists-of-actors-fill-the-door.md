# One firm's lists of actors have others' calls refused

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/lists-of-actors-fill-the-door.py) is expected to fail.

One firm lists the actors that it may see, which is only itself, and reads every answer at once. Others' settlements then get 429 "this node is full",
or take a hundred times as long, and the node grows by about 700 MiB. (With a `prefix` of 15 KB, 1,000 such lists took 1.7 GiB more.)

Promises: D105 (if a principal has filled a queue, only it is refused), and docs/operations/security.md ("a request that is not for an actor" counts as
a hundredth of the rate).
Takes: Tidewater on 64 kernels, default limits, a token for `firm/f1/*`, and 4,000 open requests, of the 5,000 that it may have. No fault.
Cause: crates/server/src/http/lists/actors.rs has `Need::Read`, so `Allowance::admit` gives a list one place. `ask_all` then makes an operation of it
for each kernel, each with its own copy of the filter: 256,000 operations, which is more than the node's door has.
