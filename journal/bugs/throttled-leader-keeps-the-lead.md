# A leader that signals keep stopping did not give way

**Fixed.** An independent check of the core found it. It broke D66, and `96095e44` has it too. No answer was wrong.

**How it showed.** A leader was stopped for 95% of the time, but never for a whole election timeout, as `cpulimit` does. It still led after 40 seconds, and calls took 171 ms instead of 3.

**Cause.** `node/src/speed.rs` counted the time for which a process waits for a core or for its host. A stopped process waits for neither.

**Fix.** The node's thread notes how much it oversleeps, and takes off the time for which it waited for a core, so [load cannot fake it](../slow-leaders.md). The rest counts as a stall of the disk.
In the reproduction the lead was gone by the first look, after five seconds, and calls took 4 to 7 ms.

**Test.** `succession::a_leader_whose_process_is_stopped_again_and_again_gives_way`, and `usage::oversleeping_counts_as_a_stop`.
