# Beyond 128 timeouts, undos overtake their calls

**Fixed.** An independent check of the clients found it.

A payment server took 4 s against a timeout of 2 s, for 300 calls. All answered `failed`, and 172 charges stood.

`outbound/overdue.rs` kept 128 late calls open, while a node makes up to 2,048 at once to each server. The bound protected the node's open files. A late call could keep its turn instead, but a slow server would then make new calls wait.

**The fix.** It now keeps its turn, and the bound is gone. So new calls to a server that has thousands of late ones wait, or fail as `unsent`, which is safe.

**The test** is `an_undo_waits_for_its_late_call_however_many_others_are_late`, which failed before.
