# A leader that signals keep stopping does not give way

**Open.** An independent check of the core found it. It breaks D66, and `96095e44` has it too. No answer is wrong.

**How it shows.** A leader is stopped for 95% of the time, but never for a whole election timeout, as `cpulimit` does. It still leads after 40 seconds, and calls take 171 ms instead of 3.

**Cause.** `node/src/speed.rs` counts the time for which a process waits for a core or for its host. A stopped process waits for neither.

**No fix was tried.** It needs a third figure, such as how late timers wake, and [load must not be able to fake that](../slow-leaders.md).

**Test.** Its reproduction is expected to fail.
