# Who is paid at a deadline

**The problem.** A last try must say how things stood at the deadline, and it may come much later. Places were dated by the wake that made them due.
An independent check found five wrong answers from that, with no fault: [1](bugs/funds-wake-only-64.md), [2](bugs/late-funds-pay-a-waiter.md), [3](bugs/waiter-refused-for-a-failed-debit.md).

**The rule.** A waiter is paid if the committed funds covered it and all older places at its deadline, and still do. A wake is only a hint to try.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
|---|---|
| Date every wake, and pass the date along a chain of wakes | Events arrive out of order. A late deposit and then word of an early cancel wake a place with an early date, though it needs both. A freed reservation has no date at all |
| Judge all places when their deadline passes | That step has no bound, and a `Commit` that was decided earlier may yet change the answer |
| Keep the funds as dated lots, and date a place by the lot at its position | Each departure needs its position in the line, and the lots grow with every credit |
| **Keep what has happened since the deadlines, and subtract it from the present** | Sums do not depend on order. Nothing is kept until a place is overdue |

## How it works

A root names its deadline when it joins a line, and its time when it leaves. `escrow/history.rs` adds each credit, debit and departure to the period that begins
at the latest deadline before it. A reservation is none of those. `escrow/cut_off.rs` has the rule.

An older place that was short at its own, earlier deadline has ended then, whether its root has said so or not.

A place of format 7 has no deadline. While one is the oldest, each millisecond is a period. A date that format 7 has stored still counts.

## Costs and limits

- Two more rows for each place, four more reads for each credit or debit of an asset with a line, and a time in each message that joins or leaves. An asset with no line costs nothing more.
- A last try that succeeds takes locks, and so runs once more.
- If many places share a deadline and only some are paid, a last try may read the departures of all older ones.
- A last try examines 256 places with earlier deadlines. Further ones count until their roots have them leave. So does one that lacks only another asset.
- A home knows of a deadline only once the place is taken. If the root's kernel is down from the first refusal until after the deadline, an `apply` is decided by the present.

## Waiters for conditions

The same check saw younger waiters for a condition served before older ones, after two quick writes. They look in rounds, and a write in the middle of a round is seen first by those
who have yet to look. To begin again with the oldest at each write would starve the younger ones of a busy actor, and take the square of their number. So that was left as it is.
