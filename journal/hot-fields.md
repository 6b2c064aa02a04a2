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

## What limits it now

Three accounts on three kernels that trade with each other made 65 to 130 trades a second on a busy machine, and 25 when 2,000 a second were offered. A vat admits 1,024 waiters whatever its rate, so the last ended after 47 s.

The second firm is locked by the 2.9% of trades that it has with the first, for three rounds each, and so are the next few. That allows about eleven trades a round if nobody ever waited.
A moved request takes seven batches, and a trade takes about 16 deliveries with 200 open, against 12 if none moves.
