# Closing the day

**The problem.** An export under load is a consistent cut, and its books were off by up to 400,000: one firm has applied a trade that the other only holds.
A close must find a cut with no such trade, within 300 ms, and name what stands in its way.

**The least that it can cost** is the time in which the trades under way end, which is three to five commits, and one more commit for the cut.

## Finding the cut

Only the last was built, so the others are arguments.

| Option | |
|---|---|
| Step back through the history, as an export does | It needs every kernel's files, and a replay to see what was open. So a node could not answer over HTTP, and a failed close would be known only minutes later |
| Ask all kernels twice, and see that nothing has moved | A flood or a timer would keep it from ever ending |
| Markers on every stream, as Chandy and Lamport do | A cut would open a stream between every two kernels, a million of them with 1,024 |
| **Every packet names its sender's last cut, as Lai and Yang do** | One or two bytes a packet. A kernel takes the cut before the first batch that tells of it, and nobody waits |

A close first had two mechanisms on paper: poll until no trade runs, and then cut. But "running" has to be wider than "open", and what the poll had seen could change before the cut.
Now leaders hold new requests while cuts are taken one after another, until one is clean. The hold decides nothing, so its leader may fail.

## Knowing that a trade is open

The bit that says whether a request has had effects would let any sleeping workflow block every close. So there is a second bit, for escrows alone, which travels with replies.

**That was not enough.** [An independent check](checking-closes-and-feeds.md) made a close succeed with cash missing, where the credit was a one-way message's handler, a dead letter or a call that had timed out.
I had left one-way messages without the bit so that a notification could not block a close, and that was the wrong side to err on.

## Reading at a snapshot

| Option | |
|---|---|
| Keep old rows in the kernel | Every write would pay, for every snapshot ever taken |
| The child that answers traces | It fetches history with the asker's token, which a firm's does not allow |
| **A child with no token, which asks its node for each file through a pipe, and keeps the kernels that it has replayed** | Built. The first read of a split firm replays every kernel |
| A checkpoint at the cut, of which only that actor's pieces are read | The way to make the first read quick. Not built |

## Lists

A task does not record whom it has called, since each settlement would pay for that. The list asks every kernel who holds the call's handle instead. A trade that lasts a few milliseconds has often ended by then, and shows only "a reply".
Actors are kept by their hashes, so a page of them looks at every one. An ordered index would cost each actor memory.

## At full size

A close [meets its 300 ms](../docs/performance.md#one-large-machine). The largest firm's first read at a snapshot is far too slow, probably since it replays every kernel. That calls for the checkpoint at the cut.
