# An undo that another actor sends overtakes its call

**Open.** An independent check of the clients found it.

A charge times out, and its undo has another actor send the refund. If another node leads that actor's kernel, the refund goes first. The client hears `failed`, and the charge stands.

`outbound/overdue.rs` holds back later calls on the node that has the late one. Nothing holds back the undo itself, which only the kernel could do.

`an_undo_on_another_kernel_waits_for_a_call_that_has_timed_out` is expected to fail.
