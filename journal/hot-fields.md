# Deciding at the hot kernel

**Problem.** The clearing example keeps money in fields, and one firm is in three of ten trades. A part holds its locks until its root's `Commit` comes, so that firm made one trade for each round trip at best.
On three busy local nodes with eight kernels it answered 143 a second, where Postgres made 562 in the same minute.

`bench-kernel hot-fields --kernels 8` shows this without a clock. Eight bare kernels each run one batch in a *round*, and a packet takes one round. Postgres, whose house row is locked through each commit, would make one trade a round.

## Options

| Design | Verdict |
|---|---|
| Decide at the first kernel, as before | The baseline below |
| **Move the request to the busiest actor's kernel** | Chosen. It is a new root whose only call is the request, so the protocol and its oracle stay as they are |
| Let the hot part decide, as the last agent | The same three commits for the cooler lock, and every reader of decisions would have to learn of a second kind of root |
| Let a part build on the votes of others | No lock would wait for a round trip. But a vote then rests on another root's decision, so either all share one root and one order, or the waits come back. Not built |
| Run a later call against every outcome of the open ones | It doubles with each open transaction |

## Trades a round

| | 64 open | 200 open | 800 open |
|---|---|---|---|
| Deciding at the first kernel, with the fixes below | 1.57 | 1.47 | 1.39 |
| Moving, as first built | 1.28 | 1.04 | 0.83 |
| A root counts only waits since its last call, before it takes locks | 1.38 | 1.26 | 0.80 |
| A failed write gives back that one lock | 1.51 | 1.31 | 0.90 |
| Moved requests wound only after four of their own round trips | 0.14 | 0.07 | 0.04 |
| The same after two, with a better ranking | 0.31 | 0.08 | 0.05 |
| A failed write gives back all that the handler has locked since, and wounds wait as before | 5.07 | 1.41 | 0.69 |
| The same with wounds at the next batch | 5.20 | 5.05 | 4.46 |
| **Every waiter wounds at once** | 4.28 | 3.90 | 3.73 |

## Wrong guesses

- **That the ranking was at fault.** Two rewrites of it gained nothing. The cause was older than moving: a handler reads its fields, writes rows, and stores the fields last. When the lock came free, each waiter
  took it to read, locked its rows, and then waited for the others to let go. The oldest wounded them all, and roots that met one of those locks after another began to lock the hottest actor themselves.
- **That moved requests cannot deadlock,** since each waits for an ever busier actor. Rankings of similar firms differ between kernels often enough, and one circle stops everybody until it is wounded.
- **That a root which holds nothing need not wound,** since nobody can wait for it. Others wait for its claim. The oracle found that deadlock in 5 of 1,500 seeds. All rows but the first and the last still had that rule.

## After the hot kernel loses batches

A recovery with every request surviving revoked 32 of 420 confirmed transactions. Their decisions were in the lost batches, so they were redone where they were answered, and those kernels had no order among them.
A rank in each moved request's `Commit` mended that test, and nothing else: it ordered the moved requests only among themselves, and real nodes went on revoking 17 to 73%.
The redo now [goes by the logical clock](redo-order-and-speed.md#the-order), and the rank is gone.

## Holding the cooler lock for less long

The second firm is locked by the 2.9% of trades that it has with the first, for three rounds each, and so are the next few. That allows about eleven trades a round, and four were made.
The cause was a cascade. A trade between the second firm and the third holds the third's lock, while its root waits twice in the queue for the second's.

- A root that takes no locks now goes first when one comes free, since it delays nobody.
- It does not wait at all to answer a call. That answer is a guess, which its last run checks.
- A wound had killed two of three holders that were about to commit. A circle needs each of its members to wait, so one that is pressed now goes on unless it waits itself.

These three were measured only together. Wounds are now 138 in 10,000 trades.

| Trades a round | 8 open | 64 | 200 | 800 |
|---|---|---|---|---|
| Before | 1.57 | 4.18 | 4.01 | 4.10 |
| After | 1.64 | 6.78 | 5.93 | 5.68 |

A waiter also had each older holder ask its root at once whether it was still open, and the commit was nearly always on its way. It now asks after a second, which saves a tenth of SmallBank's deliveries when it is hot.

## More than a lock can take

A vat admitted 1,024 waiters whatever its rate. Now it admits as many as it has lately served in a second, and a request that moves is also refused for the locks that it will need.
Three accounts that trade only with each other make 0.72 trades a round with 8 open, and 0.61 with 64.

| Offered far more | Trades a round | The longest wait |
|---|---|---|
| 1,024 waiters, 16 offered a round | 0.45 | 27 s |
| By pace, 64 offered a round | 0.50 to 0.53 | 6 s |

The longest wait is that of the first burst, which is admitted before any pace is known. On real nodes the rate had fallen from 65 or more a second to 25; that was not measured again.

## SmallBank

`bench-kernel small-bank --kernels 8` counts its writes in rounds. An operation takes 1.7 to 1.9 rounds with no hot customers, which is just what the three batches across kernels come to.
With nine in ten on a hundred customers it takes 2.0 with 64 open, and 3.7 with 200. So with a fixed number open, its rate is that number over the length of a round, and no change of the protocol would double it.

## What limits it now

Two busy actors on different kernels still make one trade for each three rounds. The way on is to let a part build on the votes of older ones *with the same root*, which can commit them in order without a further message.
A queue would then pass in one go. By estimate that gives ten trades a round here, and ten times as many among three accounts. It needs several holders of an exclusive lock, aborts that cascade, a root that remembers
its recent commits, and an order in reads and snapshots. It was designed and not built. The same holds for a busy callee whose answer depends on the call before it, which still takes a round trip each.
