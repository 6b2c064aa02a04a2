# An undo that another actor sent overtook its call

**Fixed.** An independent check of the clients found it.

A charge timed out, and its undo had another actor send the refund. If another node led that actor's kernel, the refund went first. The client heard `failed`, and the charge stood.

**Cause.** Only the node that had the late call held anything back, and only its own next calls.

**Fix.** The kernel now does. A call that times out leaves a grace period among its task's undos, which is handed over with them. A failed task sleeps for that long before its first undo. That is saved state, so it outlasts a change of leader.

| Option | Verdict |
|---|---|
| Tell the actor of the timeout only once the late attempt has ended | Nothing could overtake, but a timeout of one second would take six |
| Have the leader log when the late attempt ends | The undos may be on another kernel by then, and a new leader knows no such end |
| Hand over a time, and not a length | Kernels' clocks differ |

Another check found the same after a change of leader, a reset connection or a 409, since the node waited only for sockets that it still had. It now keeps none.
`outbound/overdue.rs` only has a request's next calls to that server wait for the same period, for a refund that a handler sends itself in a `catch`. [The kernel does that too](k121-request-arrives-after-its-undo.md#a-refund-from-a-catch).

**Cost.** An undo after a timeout always waits for the whole period, 5 to 30 s. It used to go as soon as the server had answered, and at once after a 502 or a 504.

**Tests.** `open_undos::an_undo_on_another_kernel_waits_for_a_call_that_has_timed_out` and `the_grace_period_of_a_call_goes_to_each_caller_in_turn`.
