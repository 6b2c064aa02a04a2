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

**Nor was that.** A credit could go by a timer, by a message to the actor itself, by the retry of a dead letter, or by a call that failed after its caller had ended.
Now there is no exception: all that a handler causes after its first change carries the bit. A failure has no room for it, so it travels in the call's stamp. A call from format 5 has a random bit there.

The price is that a handler which changes an escrow and *then* sets its next timer holds up every close. The error says so. The kernel cannot tell that timer from the second half of a transfer, and these ways round it were only reasoned about:

| Option | Why not |
|---|---|
| Carry the sum of a task's changes, and free what it sends once they cancel | Eight more bytes in each trade's reply. A leg never cancels by itself, nor does a payment in or out |
| Keep one sum for each kernel, and close if all add up to zero | One withdrawal spoils it for ever |
| Let a timer that repeats its own call go free | A state machine debits in one step and credits in the next |

A credit that is sent *before* its debit counts only while it is a queued message to another actor. Such a handler is wrong anyway, since the debit may be refused.

## Reading at a snapshot

| Option | |
|---|---|
| Keep old rows in the kernel | Every write would pay, for every snapshot ever taken |
| The child that answers traces | It fetches history with the asker's token, which a firm's does not allow |
| **A child with no token, which asks its node for each file through a pipe, and keeps the kernels that it has replayed** | Built. The largest firm's first read replayed all 64 kernels, in 71 s |
| A checkpoint at the cut, of which only that actor's pieces are read | Not built. Every kernel would take one at each try of a close, while traders wait |
| **Followers put what their branches own at each cut into the index** | Built. Only the home is replayed. The index is already replicated and rebuilt, and a kernel that it lacks is replayed as before |

Each try of a close now has followers read their branches' accounts, up to 50,000. That was not timed by itself, and the closes below show no cost above the noise.

Single runs of `bench/run closes`, on the quick build and about half of eight cores. Times are the median and the worst of five firms, in seconds.

| | Closes | The large firms | Small firms |
|---|---|---|---|
| Before: 3 nodes, 16 kernels, 500,000 contracts, 19,000 requests a second | 0.09 to 0.33 | 15.1 for the first | (already loaded) |
| After | 0.05 to 0.16 | 0.5; 1.2 | 0.5; 1.2 |
| After: 1 node, 64 kernels, 2,000,000 contracts, 50,000 a second, near its limit | 0.32 to 0.37 | 0.7; 1.2 | 0.5; 0.8 |

## Lists

A task does not record whom it has called, since each settlement would pay for that. The list asks every kernel who holds the call's handle instead. A trade that lasts a few milliseconds has often ended by then, and shows only "a reply".
Actors are kept by their hashes, so a page of them looks at every one. An ordered index would cost each actor memory.

## At full size

A close [meets its 300 ms](figures-up-to-format-7.md#one-large-machine).
