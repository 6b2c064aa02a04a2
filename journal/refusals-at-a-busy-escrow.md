# Refusals at a busy escrow

**Problem.** Once Tidewater settled by transactions, `bench/run paced-thin --rate 70000` settled 15,000 to 22,000 a second at a p99 of 21 s, and rejected 5.4 to 6.8%. The workflow had settled 61,000 at 60 ms, and rejected 3.4%.

**Method.** `bench-kernel surge --case thin` on bare kernels, in a release build. At the real rate it showed nothing: the largest firm's home took 9.7 µs for each trade of the market.
It did with more trades in flight, as after a stall, so `--rate 1000000 --headroom 100` stands for that. Times are CPU time on a busy machine.

| At that home | Before | After |
|---|---|---|
| µs for each trade of the market, 64 kernels, `--rate 1000000` | 28.8 | 8.9 |
| Instructions for each of its own trades, 32 kernels, `--rate 150000` | 125,800 | 62,300 |
| Of those: the index of those who wait for flushes | 55,000 | Under 1,000 |
| Of those: leaving the list of a lock's holders | 7,100 | 2,000 |

That is the first two fixes below, with the queue. With the hash table and [fewer copies](transactions.md#a-second-trim) it is 53,700, and the workflow takes 39,300. A trade has 3.7 frames on streams, against the workflow's 2.3, and 4.5 deliveries against 4.9.

## Three costs that grew with the backlog

Each made a home slower the further it was behind, so one stall was enough.

1. **A refusal cost the square of the number of kernels.** It must first hear from the root of every part that is open at its asset, and for a large firm's cash that is every kernel. It was listed under each, and each answer
   took it out of all those lists and put it back. Now it is listed under one, and the kernel remembers how far each peer has answered. A flush is also a plain frame now, and no crank.
2. **Each commit moved the whole list of holders,** for three locks that all of a firm's trades share. A queue with two ends removed the moves, and still took 2,600 instructions to search. It is a hash table now.
3. **A request that was refused for a full callee sent that callee's kernel an `Abort`,** for a call that had never left. Aborts wait for no turn, so refusals loaded the very kernel that they were to relieve.

A read also made each root list all its unacknowledged commits. It now lists those for the reader's kernel, and those with a part at a branch.

## Rejections

They were a result of the stall, and not its cause. A debit is held from its vote, and a credit counts only from its commit, so a firm needs as much more as it has in flight.
With 14 times the trades in flight the bare kernels reject 10%, before and after, where they otherwise reject 1.4%. The workflow rejected 8% when a starved machine stalled it.

## Not built

| Design | Why not |
|---|---|
| Wait for the open parts' commits, with no flush | Two trades between the same two firms would wait for each other |
| Let acknowledgements serve as the flush | A packet that is sent again has a new acknowledgement and old frames, and nodes hold bare ones back |
| Hold back a `Commit` that only changes amounts, until it has a ride | It was written and taken out. Reads of a firm wait for its commits, and streams now ride with batches anyway |
| Split the firm, so that its code runs at the roots | Its code is a fifth of the home's work, each root would run it twice, and every read would need all kernels |
| Let the home decide, so that it holds nothing | It would about halve the home's work. But the root would have to guess the answer and lock, and every reader of decisions would have to learn of it |

## What stands in the way

**`paced-thin` was not measured again on a quiet machine.** On 320 machines of two cores, with the first fix and the queue alone, 150,000 a second still had a p99 of 5 s, and 7.3% were rejected.
The largest firm's home made 86,000 deliveries a second where about 92,000 are needed, and its machine was full: 0.59 cores ran the kernel, 0.21 the archive, and about 0.55 carried 48 MB a second, mostly its batches to four followers.
So bytes cost more there than instructions. To compress large batches once for all followers is the next thing to try, and then the last design above.
