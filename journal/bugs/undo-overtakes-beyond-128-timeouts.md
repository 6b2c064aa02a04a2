# Beyond 128 timeouts, undos overtake their calls

**Fixed.** An independent check of the clients found it.

A payment server took 4 s against a timeout of 2 s, for 300 calls. All answered `failed`, and 172 charges stood.

`outbound/overdue.rs` kept 128 late calls open, while a node makes up to 2,048 at once to each server. The bound protected the node's open files. A late call could keep its turn instead, but a slow server would then make new calls wait.

**A first fix failed.** A late call kept its turn, and new charges then took the turns that the undos needed. An independent check saw 2,048 of 4,200 requests stall.

**The fix.** Every late call is kept, and gives up its turn as before. While a server has half as many late calls as turns, new work for it waits, or fails as `unsent`, which is safe. Undos and reads go ahead.
A second check showed that an undo could still give up behind charges with longer timeouts, and that a refund in a `catch` counted as new work. An undo now waits for its turn without limit, and a request's next call takes its late one's place. Nobody else has checked these two.

[Since then](undo-by-another-actor-overtakes.md) no late call is kept, and the wait goes by time alone, so there is no bound. **The test** is `only_its_own_requests_calls_to_the_same_server_wait_for_a_late_call`.
