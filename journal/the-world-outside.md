# The world outside

Two things cross the edge of a replicated kernel: events go out, and calls go out and come back. Both must survive a change of leader without
the world seeing two histories. Of the options below, only those that were chosen were built; the others were reasoned about.

## Where events wait for their readers

| Option | For | Against |
|---|---|---|
| A ring in each replica's memory, filled at the gate | No change to the kernel | A replica restored from a checkpoint has none from before it. What a cursor is worth would depend on which node was asked, and a restart of all would expire every one |
| Regenerated from history, by replay | No limit on age | A reader who is a minute behind costs a restored kernel and a core |
| A second log on disk | Cheap, and long | One more thing to repair, move, archive and prove equal between replicas |
| **A bounded table in the kernel's state** | Checkpoints, moves, repair, the root hash and the scrub cover it already | Memory on every replica, whether or not anyone reads |

The table won because it needed nothing new: `feed.rs` and a query. It is bounded by bytes and not by time, since only bytes bound memory, and the bound
is one of the rules, since it decides roots. 16 MiB is a guess: 64 kernels that all emit then hold 1 GiB on a node that has them all. A batch without events
pays one empty loop and one comparison, and Tidewater emits none.

A plain number is not enough of a cursor. After committed batches are given up, the same numbers go to other events, and a reader who had heard the lost
ones would skip the new ones without knowing. So a cursor carries its era.

## How a reader hears at once

Polling is either slow or wasteful, and subscriptions need a leader to remember readers, notice that they have gone, and hand them on. Instead a listener is
an ordinary read that the leader puts off until a batch with events has passed the gate, or for half an election timeout, after which its door
would think it lost. Finding the leader, following it and holding the answer at the gate were all there already.

Such a read runs on the kernel's thread, so a thousand browsers must not make a thousand of them. Each node makes one for each kernel and shares the
result. The shared tail is only a cache: whoever it cannot serve asks the kernel, so it has no errors of its own to get right.

At first such a listener asked its node's own replica where it could. That was wrong: on a node that is cut off, the replica truthfully has no news, and the
stream would have sent keep-alives for as long as the cut lasted. Those reads are now linearizable, so the stream ends and the client goes elsewhere.

One run of 400 events, one every 20 ms, on three nodes of a development build on a crowded machine, so only roughly:

| Listeners, all on one follower | The leader's CPU | That follower's | From the caller's answer to the event: p50, p99 |
|---|---|---|---|
| 0 | 510 ms | 310 ms | |
| 1 | 580 ms | 430 ms | 0.2 ms, 2.4 ms |
| 500 | 650 ms | 3,110 ms, or 14 us an event and listener | 14 ms, 23 ms, with one Python thread reading all 500 |

## Who makes a call

The first plan was a task in the server that polls its kernels for open calls and submits answers through the door, like a client. It fell over one word.
An author wants to know that a request **never left**, because then no undo is needed. But a deposed leader's task can read a new call through its door,
fail to connect, and log "never sent" while the true leader is sending it. Every repair of that needed the term, which the node has.

So the leader hands each call out at its gate, marks those from before its term as inherited, and logs an answer only in the term that asked for it. The
price is that a graceful handover throws away answers that are about to come, and asks again. The key makes that safe.

- **Retries are the driver's, not the kernel's.** Kernel timers would log a batch for every attempt, and after an election wait out a timeout for a dead
  leader's attempt.
- **Each leader gets the whole timeout.** With a deadline in batch time, an outage longer than it would end every open call as "in doubt" without
  a try, although one more attempt under the same key is just what would settle it.
- **The list of origins is the node's, not the kernel's.** A refusal is then an answer like any other, so replay needs no configuration, and a list can be
  changed without a new kind of input. Against that, nothing makes the nodes' lists agree.
- **The key is a hash of the batch's seed, the crank and the call.** A counter would repeat in a second cluster that shares a payment provider, and after lost batches.
  It now follows from what caused the call: see [restore-repeats-outside-call](bugs/restore-repeats-outside-call.md).
- **A full kernel fails new calls at once, and does not queue them.** A queue shared by all origins lets one dead server hold up the rest. It still can, by filling
  the bound, but then visibly.

## Undo

A timed-out call is neither `failed` nor `stalled` in the kernel's sense: it may have had effects, and an undo may cover them. So every answer is delivered as a
*result*, with a flag that says whether anything may have changed, and the SDK turns it into an error. The kernel's rules for failure did not change by a line.

Counting a 4xx as no effect lets a declined card fail cleanly. It holds only if every attempt was turned down: a 401 on a retry says nothing of the attempt
before it. A related slip came to light while writing its test: a last retry that the deadline cut off while it was connecting made a call that never left look
doubtful. Such a retry now has time to fail properly.

## Can the checks fail?

Puppets that call out and emit pass 1,500 seeds with every fault. Three bugs were then planted by hand, and seed 0 found each: handing a call out before the
gate, not marking one as inherited, and a new leader that forgets the open ones. The simulator has no listeners and not the real driver's retries, so only the
tests of real processes guard those.
