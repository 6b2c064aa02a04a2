# The redo's order and speed

This goes on from [One recovery](recovery.md). All times here are from a machine with two to four times as much work as cores, so only counts and CPU times mean anything.

## The order

**Problem.** When requests had moved to a crowded kernel, and that kernel lost its last batches, a recovery revoked most confirmed transactions though no request was lost.
The redo ordered batches by the packets that they had heard, and a request by its place in its batch. A decision in a lost batch has no such place.

| Option | Verdict |
|---|---|
| A rank in the `Commit` of a moved request | Built before. It says nothing of the order against transactions that did not move, and one request out of place spoils every later answer of a hot counter |
| A new timestamp in every `Commit` | Not needed |
| **The logical time that every message has already** | Chosen. It costs no byte, and the rank's is saved |

The clock that decides who wins a lock is a Lamport clock. A transaction that conflicts with an earlier one has waited for that one's `Commit`, or runs after it on the same kernel, so it is decided at a later time.
The handler log reads that clock at each run, without a tick, and notes the time of each `Commit` that arrives. The one change to the protocol is that all `Commit`s of a decision have the same time.
The same order is good for amounts: of the debits up to any point, the one that was held last had counted all the others, and the credits that it had seen were earlier.

| 5 real nodes, 8 kernels, 600 transactions from 40 clients on four hot cells, two of them on kernels that lose everything since the start | Revoked | Passes |
|---|---|---|
| With ranks | 532 | 14 |
| By the clock | 0 | 2 |

That left a second cause, which showed only when the kernels' turns changed. A transaction that was open at the cut was withdrawn by an ordinary cancel. Its reply could overtake that, above all if it had moved,
and it then committed ahead of its turn: 55 of 77 answers changed. It now fails by a prompt message, and no moved request is decided during a redo. The test cuts each history at twelve places.

It has not replaced the search for workflows' places, as was hoped. A reply's time does say when its lost run took place, but not whether that run moved an amount.

## What a recovery cannot be sure of

A kernel used to count as having lost batches only if a peer had heard of one. Now it counts as whole only if intact disks of most of its voters say so. Two known bugs had that one cause:

- `in_doubt` lists all that is open at the last batch of any other kernel.
- Such a kernel's last batches may be a deposed leader's. Readers are told to take back all after the last that a replica, the store or a peer knows to be committed, and the events come again. A follower knows that of all but a batch or two.

Events were matched one by one, so those that stayed could be out of order. Now, if an actor's events differ at all, only the longest start of the new ones that is found in order among the old ones stays.
A first version republished what followed an event that was new. It missed the case in which none is: 1, 2, 1 becoming 2, 1.

A rehearsal used to send a doubtful workflow until the funds ran out, and the wrong party's could run out first. It now has one account after another seem empty.

## Speed

**Roofline.** Each trade is run once as it was, once in the redo, and once by each of three replicas. At 70 µs each, which is what this machine took, six million need 2,100 core-seconds, or 66 s of 32 cores.

A minute at 100,000 a second had not been recovered after 400 s, nor a lost second with thin funds after 100 s. At a small size, on 15 kernels with the clearing skew, these were the causes:

| Cause | Change | Gain by itself |
|---|---|---|
| `--accept` worked everything out again | The run that reports sends the nodes their files | Its CPU for 300,000 trades: 67.5 s to 0.1 s |
| Any new knowledge that moved a wave made a second pass, even if no request was refused | A window is wrong only if it has broken a conflict, or if some refusal in it stands. A transaction that fails is first tried again at its window's end | Ample funds took two passes in one run of two, and one in the only run since |
| A wave that overloaded a kernel threw the pass away | Those requests are sent again | It allows windows of 16,384. Not measured |
| A batch had the usual budget, so a large wave took many barriers | The budget grows with the inputs | None at 20,000 a second, where a window has 2,000 requests: about 10 rounds each, before and after |
| Look-ups were binary searches through all requests | Buckets by the key's digest | 2.4% to 1.1% of the CPU |
| With thin funds, every change at a large firm was a wave of its own | See below | |

| Thin funds, the last second lost | Requests | Batches of the redo on the busiest kernel | For each request | Passes |
|---|---|---|---|---|
| All changes of a scarce actor conflict | 19,480 | 12,400 | 0.64 | 2 |
| By asset, and a debit waits for all earlier credits | 17,777 | 11,300 | 0.63 | 6 |
| **A debit waits for the credits that it needs,** and at all accounts after one disorderly pass | 7,393 | 1,100 | 0.15 | 3 |

The last row ran at 8,000 a second and the others at 20,000, one run each. The second gained nothing, since five large firms pay each other in turn. Its passes each found some more scarce accounts.
The third needs no balances: the order was once a true one, so the deepest overdraft in a window is a bound on what the account began with.

### Wrong guesses

- **That hot contracts made long chains,** and that a scheduler without waves was needed. Contracts are picked evenly, and a window has three or four waves.
- **That the redo's own bookkeeping was the cost.** It is under a tenth of the CPU. The rest is kernels running batches, and a round waits for its slowest thread, which on this machine was 11 ms.

### Not built

- **A checkpoint at the end of the export,** so that replicas need not run the redo. It would save three fifths of the roofline. But the operator's machine would then be the only one that had computed the new state.
- **A redo that streams.** The command keeps about 6 KB for each request, so ten such minutes do not fit one machine.
