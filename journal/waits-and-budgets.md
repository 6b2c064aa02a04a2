# Waits and budgets

Transactions brought queues that nothing bounded, and waits that each had their own check, or none. An independent check showed nodes dying at a common deadline,
600 s of work admitted in 25 s, and healthy payments stalled by twenty requests a second for a dead kernel. Four rules replace what there was.

## Letting go

A transaction holds nothing while it waits for what is paused or down (`crank/txn/letting_go.rs`).

| Option | Result |
|---|---|
| A check for every record, each second | What there was, for some records. The checks of a backlog slowed its own draining, and a new call to a dead kernel still held its locks for a second |
| Follow each wait to its end, and let go only if that is paused or silent | Not built. A chain of messages crosses kernels, so it needs a protocol of its own |
| **Watch peers, not records; let go behind messages and recalls by time alone** | Chosen. A kernel counts the records that depend on each peer, pings one that is quiet, and looks at its records only while one is silent |

Letting go by time starves a wait for a lock, which is how `long-call-starves-for-ever` came about. It cannot starve a wait for messages, since only those count that are older than the transaction, and a retry keeps its age.

The kernel that has found a peer silent sends the `Probe`. If the root did, a link that is down only between two others would wake it at once, again and again.

**A wrong guess:** that a part's periodic question to its root was only for silent kernels. It also cleared a caller whose callee the root had aborted. The oracle found that at seed 526, and a part now aborts its caller too.

Silence took one to six seconds to notice, and now takes 0.8 s. It is judged at two batches, so a kernel's own stall is not taken for its peers'. A peer whose last two round trips were slow is given four times as long, up to 5 s.

**A second wrong guess:** that a kernel which is only slow still acknowledges. It does not while it runs one call of two seconds, so such a transaction let go, was woken, and ran again for ever. An independent check found that.
Each attempt that follows a silence now bears the next for longer: 2 s, then 6 s, and so on. To remember it for the peer instead would make everybody wait after a real outage.

## Restarts

Roots that wait with nothing held start again within a window: 4,096 for the cluster, and at least 128 for a kernel (`txn/restarts.rs`). A rate would not do, since what takes memory is the number under way.
A strict window could deadlock, if those in it wait behind the message of one that is not. So one that has stood still for 250 ms lets a sixteenth more start.

A last try has no time limit while its parties answer. It is late only after it has had to let go.

## One budget

`admission/budget.rs` judges the run queue, each vat's messages, each vat's locks and each stream alike: a queue is full when it holds more than it has lately served in 200 ms, or in four round trips for a stream.
It replaces the credits of the run queue, the paces of locks, which allowed a second, and two rules for silent peers.

That is an age by Little's law. The age of the oldest waiter would need a time in each entry, and lags a burst by the whole budget.

With 1,000 requests a second for two accounts that can take 125, on bare kernels, the queue first swung between 22 and 430: its limit was forgotten whenever it drained. It is now kept for 5 s.

**Not done:** a leader's own credits and waiting room were replaced only [later](one-budget.md). The floors, 256 messages and a stream's share of a window, were not lowered, since that needs measurements on many machines.

## Later hops

A first run shows only its first call to another kernel.

| Option | Result |
|---|---|
| Refuse requests that are like those that got stuck, and widen the likeness quickly | Kept for one-way messages, whose requests have ended by then. For transactions it would refuse every trade of the exchange once a few had met one full firm |
| Fail an admitted request that meets a full queue | It spends the key, so the client cannot simply send it again |
| **Put the method on trial** | Chosen. While the queue is full, such a request keeps its key unspent until its last run, and is refused where it meets the queue |

A request on trial gets its 202 only with its result, and does not move to a crowd. Its refusal takes three batches in place of one.
A pause keeps its queue full with no load, which at first kept a method on trial for hours. Such a trial now ends 2 s after the last transaction has been held up.
