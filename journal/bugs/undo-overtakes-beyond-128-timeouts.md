# Beyond 128 timeouts, undos overtake their calls

**Open.** An independent check of the clients found it.

A payment server took 4 s against a timeout of 2 s, for 300 calls. All answered `failed`, and 172 charges stood.

`outbound/overdue.rs` keeps 128 late calls open, while a node makes up to 2,048 at once to each server. The bound protects the node's open files. A late call could keep its turn instead, but a slow server would then make new calls wait.

`an_undo_waits_for_its_late_call_however_many_others_are_late` is expected to fail.
