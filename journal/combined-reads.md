# Combined reads

## The problem

A split actor's balance is the sum of what its home and its branches own, and each of those is on another kernel. Kernels share no order,
so there is no moment at which to read them all. The sum must still show every confirmed change, each change whole, and nothing negative.
The target is 7,500 such reads a second, of five actors on 64 kernels, with a p99 of 60 ms where one commit takes about 10 ms.

## What makes a sum right

Every change is made whole at one part. Handing out rights changes what a part may spend, but not what it owns. So a linearizable read of
each part gives a sum with every confirmed change in it, each once. Two things can still go wrong:

- A branch is read, then takes a credit, whose rights go through the home to another branch, which spends them and is read. The sum has the
  spend without the credit, and may be negative.
- A branch that closes moves its accounts to the home, so they may be counted twice or not at all.

| Option | Cost | Why not |
|---|---|---|
| Stop all parts, or take a snapshot with markers | A write on every kernel for each read | Reads would hold up trades, and fill the log |
| Compare counters of rights given and received, and read a branch again if they differ | No writes, and no spend without its credit | A hot actor always has rights on their way, so a read could go on for ever |
| **Read the home last, and read again on a negative sum or a closing branch** | Two reads in a row | Chosen |

The plan was the second. The third promises less: a spend may be seen without the credit that paid for it, so long as both were unconfirmed
when the read was sent and the sum is not negative. The home is read last because only it knows whether a branch has closed since it was read.

## The last read needs no consensus

The last read was linearizable at first, and the p99 missed its target. But a branch opens and closes only on a message from the home. So any state of
the home will do that is as fresh as a linearizable read, and has sent all that the branches had received. An earlier state would take a branch that has
closed for one that has yet to open, and leave out its accounts.

| The bound | Cost | Why not |
|---|---|---|
| The last batch of the home's kernel that each branch's kernel has taken a packet from | One more number for each stream, in the checkpoint and the hash | It adds state that only reads use |
| **The number of the last message that each has received from it** | None in the state, which has these numbers | Chosen |

A replica cannot wait for a message's number as it can for a batch, so the kernel refuses if it has not sent that many, and the door then reads
linearizably. That should be rare, since a leader has run every batch whose packets it has sent. The branch on the home's own kernel uses no stream, so its
bound is the batch at which it was read.

A forced recovery sets both kinds of number back. So each branch also names the era of the home's kernel that it knows, and any other era than the
home's is refused too. Without a branch on the home's kernel nothing names the era of a batch, so the end of a merge is read linearizably.

The answer still waits at the gate for the last batch that the leader has run, which on a busy kernel is most of one commit. What is saved is the wait for the
next batch to be cut, and part of its commit. A kernel keeps no earlier state to read instead.

## Where it runs

The door of the home's kernel makes the reads (`crates/node/src/combined`), so the server, the simulator and the test kit run the same code.
A door used to serve only the kernels of its own shard, and replies found it by their kernel. They now name the shard that asked.

## Sharing

These figures are arithmetic, and were not measured. Alone, a read on 64 kernels is 66 reads of one kernel, so 7,500 a second would be 495,000.

| Identical reads share | Reads of one kernel a second, for five actors through one node each | A reader waits for |
|---|---|---|
| One pass at a time, of 30 ms | 11,000 | Up to two passes, each as slow as its slowest kernel |
| **Passes that start 8 ms apart** | 41,000 | Up to 8 ms, and one pass |

A read never joins a pass that has begun, since a branch may already have answered. The time between starts is 125 µs for each branch, or
1 ms for each pass that is running if that is more. With a fixed 1 ms, a small cluster would use up all its passes at once and then start none.
It is also at least 16 ms for each MB of the last pass's results, since the home's kernel runs nothing else while it adds them up.
That rate is a choice, and was not measured. With 64 kernels it matters only above 500 KB.

A view says that it needs branches by being run, which would make three reads in a row. So a node remembers for a second which reads needed
them, and starts with the branches. That alone would make a merged actor unreadable while another kernel is down. So each pass also runs the
plain view, beside the branches, and an answer from it ends the pass.

Plain views share too: a kernel runs identical views once if they are in the same run, where they would see the same state anyway.

## Measured

On 20 separate machines, with 150,000 requests a second and skewed reads of `cash`, one run each: the reads' p99 was 68 ms with a linearizable last step (`0db8fa6`),
and 52 ms without (`3de5f8d`). That of trades was 46 and 40 ms in the same runs, so about 6 ms of the gain is the machines' own variation or the paged split.
