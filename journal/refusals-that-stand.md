# Refusals that stand

**Problem.** An escrow refused a change for what open transactions had reserved, [even if those then failed](bugs/funded-trade-refused-for-a-failed-one.md). No serial order gives that answer.

A refusal is *in doubt* if the change would fit without those reservations. [The internals](../docs/internals/transactions.md#amounts) say what it does then.

## Options

The first three were judged by argument, and not built.

| Option | Why not |
|---|---|
| Lock the asset for the refusal, as for a field | It is exact. But a large firm with thin funds is always in doubt, and credits refill it during each wait. It would refuse one trade in a round trip, and all others would queue |
| Let go of everything, wait for the open ones, and run again | Newer ones are open by then. Two that wait for each other would both let go, and could meet again |
| Wait for the open ones, and then refuse whatever it finds | Beside a stream of transactions that fail, that is the same wrong answer |
| Always wait until enough debits have been committed, and take the lock only if that does not happen | This was built first. Two transfers that were short for each other then stood still for 250 ms, on an idle cluster |
| **The same, but take the lock at once if few are open, or once only younger ones are left and stand still** | |

At a busy firm nearly all debits commit, so a refusal stands after about a round trip, and has barred nobody. The lock brings the rule of ages with it, so there is no new way to deadlock or starve.

## What is left

- The debits that make a refusal stand may include newer ones, which a credit has paid for.
- A transaction that caught a refusal and went on could see the effects of one that had brought funds since. [That is mended](refusals-are-reads.md).

## Cost

A refusal in doubt takes about a round trip longer. One that is short for a long transaction waits until that ends.
