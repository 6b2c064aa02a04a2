# K121: another server gets a request after its undo

**Fixed in part.** An independent check of the documents listed it. No full fix is possible without that server.

A `ctx.fetch` times out, its undo is sent, and the first request is carried out afterwards.

## What was built

The ordinary case is a server that is slower than the timeout. The node hung up and sent the undo at once, so the refund came before the charge was done.
Now a call that has timed out counts as under way for as long again, from 5 to 30 s. The actor hears `timeout` on time, but its request's next calls to that server wait until then (`outbound/overdue.rs`).
The test is `an_undo_does_not_overtake_a_request_on_which_its_server_is_still_working`. [The kernel has undos wait](undo-by-another-actor-overtakes.md) for all of that time, also across a change of leader.

## A refund from a `catch`

Only the node that had the late call held such a refund back. So it went first after a change of leader, or from another kernel.

Now the task keeps a note of the server and of when the period ends (`tasks/overdue.rs`), and passes it on with its calls, messages, timers, forwards and reply. A call to that server from a task with the note is saved with a delay, which every leader keeps to.
A failure carries no note, so a callee that fails tells its caller only after the period. The note has a time, since a length that went to and fro would never run out.

An independent check of that fix found two shapes that lost the note, with no fault. A transaction's callee has a blank task, so its messages now take the root's note from the run.
And a task that was only told of the call has no period to sleep through, so its undos now carry the note.

- **The tests** are in `open_undos.rs`, and `a_refund_from_a_catch_does_not_overtake_its_charge_after_a_restart` has real nodes.
- **The cost.** A caller hears of a callee's stall after a timeout 5 to 30 s later. After timeouts at two servers, calls to any server wait. A task has eight more bytes.
- **What is left.** The period is shorter by as much as the refunding kernel's clock is ahead. A refund that does not follow from the timeout by messages, or that a transaction's part on another kernel sends for, is still held back only by the node that had the late call.
  For the part, the note would have to travel in a transaction's calls. `a_refund_waits_if_a_transactions_part_on_another_kernel_sends_for_it` is expected to fail.

## Why no fix reaches the rest

A request that has left can wait in a proxy or in the server's own queue for any time. From here that looks the same as a request that was lost. These options were weighed:

| Option | Verdict |
|---|---|
| Wait longer before the undo | Any wait can be outlasted |
| Repeat the call under its key until it is answered, and only then undo | It carries out calls whose actor has been told of a timeout. At a server that ignores keys it charges twice and refunds once. And it never ends if that request always fails, though its undo would succeed |
| Send no undo after a timeout, and stall | An operator knows no more than the node does, and the guide promises the undo |

Only the server can order the two. [The guide](../../docs/guide/outside.md#undoing-a-call) shows how: it rejects a `PUT` for an id that was deleted.
`an_undo_does_not_overtake_a_request_however_long_that_is_held_up` is expected to fail.
