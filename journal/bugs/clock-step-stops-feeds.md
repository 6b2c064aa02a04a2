# Feeds stop in silence when all clocks step back

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/clock-step-stops-feeds.py) is expected to fail.

The nodes' clocks are corrected backwards by five minutes. Every kernel serves and trades settle, but no feed gives their events until
the five minutes have passed. A read with `follow=false` neither ends nor fails, and makes the kernels log empty batches all the while.

Promises: D137, N118, D14, and "Feeds wait while any kernel is down": none is.
Takes: one step back of the clocks of most of a kernel's replicas, as when a time server is put right.
Cause: each kernel's time stands still where it was, and those times differ. crates/index/src/merge.rs, `advance`, gives out an event only once
every kernel has passed its time, which no tick can bring about. In crates/server/src/http/feeds/reader.rs, `next`, each useless tick
counts as `has_moved`, so `require_progress` never fails.
Control: the same step forwards.
