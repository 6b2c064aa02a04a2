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

## What the home cannot show

A second check found that the rule failed unsafely: where the home had no history, it took that for "nothing came" ([the bug](bugs/late-funds-without-a-history.md)).
Now a line keeps the time of its latest credit, and its own beginning counts as one unless the account has dated them all. Its history *reaches* a deadline if it heard of that in time, or if no credit has come since.
If it does not, and the funds are there now, an `apply` or a `hold` fails with "the escrow cannot tell whether the funds were there". That ends a handler in Rust, and is thrown in TypeScript. It is no refusal, since existing modules know only `Short` and `Overflow`.

So that this is rare, a waiter has a place at every asset that it needs, which claims nothing where it lacks nothing. One that is about to wait for a recall takes its places first, and claims what the home lacks.
A transaction that waits takes such places for its first 32 earlier changes too.
Every try names its deadline, and one that finds it passed at the home is a last try.

| Option | Why not |
|---|---|
| Fail every last try that has no place | A funded change would fail whenever its first try crossed the deadline, or a later change of its transaction had to wait |
| Sleep in the line during a recall | Later messages would pass a change that lacks nothing |

A change with no place goes by the time of the latest credit, which every account keeps. A branch sends its own with the rights that it returns. We first left that out for its six bytes, and [four ways stayed open](bugs/late-funds-without-a-place.md).
It cannot say how much has come, so at a busy asset such a change fails as late.

A place whose change the home has never let through has ended at its deadline, whenever its root says so. So has a transfer's that was not made.

## Costs

- Two more rows for each place, one for each line, five more reads for each credit or debit of an asset with a line, and a time in each message that tries, joins or leaves. An asset with no line costs six bytes.
- A last try that succeeds takes locks, and so runs once more. A change that needs a recall makes one more attempt.
- While a change waits, the rights to all assets that it needs stay at the home, and not only to those that it lacks.
- If many places share a deadline and only some are paid, a last try may read the departures of all older ones.
- A change can fail as late though its funds came in time. That takes a place which was taken after the deadline, or has another deadline and a credit since this one; or no place, and a credit since or a try that is over a second late; or a credit at a branch after the deadline. Of 360 random transactions with several waits, two funded ones failed so: a change was first reached after its deadline, and a credit had come since.
- That holds however small the credit and however large the funds. So at a firm that gets credits, it is the rule for a change that is first reached after its deadline. To bound the credits would take a sum in every account's row, on the path of every trade. The error moves no money, and the bug before it did.
- A transfer that waits for a recall keeps its claim until its deadline, even if it then ends as `Late`. A younger change with the same or an earlier deadline can be refused for that claim, so both fail though the firm could pay either. When the claim ends the home cannot yet tell a late transfer from a short one, which does count. Without the claim, younger changes took the funds of older ones.
- A wait that has read the time, and is still open at its deadline, makes [a second check](bugs/next-bill-inherits-a-deadline.md).

The small credit and the late transfer each have a test at the end of `cut_offs.rs` that is expected to fail.

## Limits

A change that is first asked for after its deadline, in a transaction that began after that too, has one try on the present funds. That is meant.

Late funds can still pay an `apply` or a `hold` if a branch takes them after the deadline, while the order to merge is on its way. The pages of a merge have no dates.
A deadline of `now + X` begins anew if each attempt names another payer or asset, or a new id together with another amount or period, since that is [another wait](bugs/deadline-never-comes-for-a-new-id.md). Both have a test at the end of `cut_offs.rs` that is expected to fail.
So does the reverse: if a transaction skips a bill that is overdue, the next one gets that deadline when the same actor asks for it between the same parties. It looks like a deadline at the end of the day, which must not move.

An `apply` or a `hold` that the home has let through, and whose transaction then fails, keeps its claim until that failure. This has no test.
A transfer that had its funds is `Late` if another wait of its transaction outlasts its deadline, and names its first party.

A forced recovery looks back [only for changes whose outcome is lost](bugs/redo-pays-with-late-funds.md).
While a place of format 7 is the oldest, the history gains a row for each busy millisecond.

A last try examines 256 places with earlier deadlines. Before it refuses for further ones, it asks their roots.

## Waiters for conditions

The same check saw younger waiters for a condition served before older ones, after two quick writes. They look in rounds, and a write in the middle of a round is seen first by those
who have yet to look. To begin again with the oldest at each write would starve the younger ones of a busy actor, and take the square of their number. So that was left as it is.
