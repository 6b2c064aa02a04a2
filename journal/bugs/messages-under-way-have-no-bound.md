# Requests that wake together can send more than a kernel can hold

Reproduction: `kernel/quotas::the_letters_of_requests_that_wake_together_are_bounded`

Found by an independent check of [letter-dropped-with-its-senders](letter-dropped-with-its-senders.md).

## How it showed

600 small requests to as many actors were admitted, and slept until the same moment. Each then sent a message of 1 MB that fails. All 600 became dead letters, though a principal's are [stopped](letter-dropped-with-its-senders.md) at about 256 MiB.

## Cause

All of them had sent before the first message failed, and the stop counts only letters. Messages that wait are bounded by refusing new requests, and by parking one vat that has sent too much. Neither reaches admitted work in many vats.
That was always so, but the letters beyond 512 MiB used to be dropped. Now the memory stays taken until an operator closes them.

## Fix

The messages that wait on a kernel, in its run queue and its outboxes, are counted against the requests that caused them (`kernel/src/queue/mail/backlog.rs`). So are replies, which now name their request. A kernel tells its peers whose are
too many, as it does for dead letters. A principal that is alone has those calls refused at 256 MiB. From 512 MiB on, a timer, a sleep or a timeout of those that were admitted is put off if its crank would send anything, or reply
with over 4 KiB, on that kernel or to it. Undos and the escrow's timers are not put off, and nothing fails.

To put off timers whenever a kernel is overloaded was rejected, since they would overtake each other in any ordinary overload.

## Test

That test, which was expected to fail until now. `kernel/backlogs` checks messages that pile up on another kernel, large replies, a vouch for the kernel that has told the stop, and that a trade and another principal go on.

## Cost

Availability: a timer or a sleep is late for as long as half a GiB of its own kind waits for slow or paused actors, or for a kernel that is down. If a kernel goes down while it has calls refused, they stay refused on all kernels until
it is back or has been vouched for. Speed: beyond 16 MiB of backlog, each message is read twice more to be counted.
Format and protocol: a reply with a result is 12 bytes longer, and the limits that a kernel tells its peers have two more pairs of lists.

## Independent check

The first version also stopped the cranks that a message or a reply began. Those cannot be put off, so they failed. The check found that worse than the bug, and took it out. With half a GiB waiting for paused actors:

- A request of the same method, which had made one small call and was about to make another, ended as `stalled`.
- A small one-way message became a dead letter, because its handler sent two.

By reading, an undo could fail in the same way at 768 MiB, and so could a trade once trades had some megabytes waiting beside another method's flood. The stop also reached cranks that sent nothing
to the kernel which had told it, so that kernel's death would have kept them stopped. Now it holds only for what is sent there. Two tests in `kernel/backlogs` check these cases, but for the trade, and both failed on the first version.

By reading, the counts follow from the queues alone wherever they decide anything, and the kernel's tests compare them with a restored kernel's. Timers that have fallen due are not counted, but were counted while they were set.

A second check found that the fix has brought [a new bug](timer-waits-for-its-own-flood.md), which is open. It found no count that drifts: a message enters a queue in two places and leaves it in one, and each counts it.
It also ran 39 of the kernel's tests, mostly of lost batches, with counting from the first byte and a room of 600 bytes. No count differed from a restored kernel's. 38 passed, and the other counts the frames of two streams, which each had two more.
The reproductions of `hot-actor-starves-neighbours`, `unread-answers-fill-memory`, `repeats-exhaust-memory`, `kept-results-exhaust-memory`, `listing-stalled-takes-gigabytes`, `refused-calls-fill-disks` and `one-relay-exhausts-memory` still show nothing.

## Still open

This was [fixed later](k39-messages-fill-memory.md).

A crank that a message, a reply or an answer from outside began sends whatever waits already. One vat is parked for that, but very many admitted requests in many vats are not bounded. Nor are the replies that tell of a failure,
of up to 4 KiB each. `kernel/backlogs::the_messages_that_requests_send_at_a_reply_are_bounded` shows it, and is expected to fail.

- To fail such a crank was built, and did the harm above: a pause or an outage then leaves requests half applied.
- To hold its lane was reasoned about, and not built. Other principals' messages would wait behind it, and if the messages that fill the room are behind it too, the lane never moves again.
- To park its vat sooner bounds nothing, since each of thousands could first send a crank's worth.
- To keep a reply with its task, and put its crank off like a sleep, would pass the test. It was not built: later messages of the same sender would overtake that reply, against [the promised order](../../docs/guide/guarantees.md), and a crank that a message began would be as free as before.
