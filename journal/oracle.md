# An oracle for transactions

## The problem

A transaction's results must be those of some serial order. Tidewater's books cannot show that: its trades commute, and it has no rows, nested failures or messages
inside a trade. The protocol's first model was a Python program, without split actors, rows or transfers, and its own checks had missed three gaps.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the order comes from | A search, which tries the order of the roots' decisions first | Trusting that order: it is the protocol's own claim, and reads have no place in it. A graph of versions, as in Elle: escrows, ranges and branching programs do not fit it |
| What a program is | Text, whose steps write their own paths | A recursive argument type: a shrunk failure would not be readable, nor its replay editable |
| The model check | The real kernels, with each state named by its inputs | A model in `stateright`: it would have been a second protocol to keep true. States are not merged by content, since hashes and batch numbers differ, yet the largest case has only 22,658 |
| Refusals | Taken from the real run, and then bounded | Demanding truth at the commit, which rule 8 did not promise then. [It does now](bugs/refusal-older-than-the-reads-before-it.md) |

## What it found in the first version of the protocol

| Bug | Found by | Now shown by |
|---|---|---|
| A livelock: the oldest transaction waited for a lane's lock and a field's in turns, dropping each claim | 2 of 6,000 seeds | `stories/lane-and-field` |
| A wrong refusal: `xxh3` with a small seed gave the first wait at `p18` and the second at `p19` one name | 1 of 6,000 | `stories/two-deadlines` |
| A divergence: a waiting crank saved the terms that an earlier transaction had left in memory | 2 of 33 seeds of the whole cluster | `stories/leftover-terms` |
| A deadlock: a root's probe left in its own lane, which a message blocked | 1 of 1,500 | `stories/probe-in-blocked-lane` |
| A deadlock: a vat stayed parked for messages behind a transaction that had to call it | Seed 59 of the whole cluster | That seed, and the stories' low quotas |
| A wrong refusal: an attempt took another path, and a transfer inherited the shortage of the wait that had had its number | Seed 36 of the whole cluster | `stories/another-wait` |

The fix for parked vats has a cost. While a vat has a blocked lane, other kernels are not asked to hold back their messages to it, until 2,000,000 wait. Clients are still refused as before.

The judge was at first too lenient in two ways. Any cancelled timer could explain a refusal, even one that was never due, and a transfer could be `Late` at any time.
Stories have a known clock, so both are now checked there, with the kernels' skew allowed for. The whole cluster's clocks jump, so its runs still go without.

## Wrong guesses

- Comparing a kernel with one restored from its records misses state that is in neither, until a later crank saves it. A restored twin must run the next batch too.
- Ordering the search by batch was enough for 24 requests, and took minutes with hundreds open. With the order of cranks within a batch, those seeds take 1 to 3 s.
  A workflow's own writes had no time at all, which still cut 2 of 3,000 searches short. They now publish an event too.
- Two planted bugs were no bugs. A root whose rerun makes fewer calls could commit, since the parts that it has not visited are aborted. And a refusal that is not pinned costs only a restart.
- The model first held every message to its lane's order. One that waits for funds must be passed, or the deposit behind it would wait too.

## Planted bugs

They were tried in one build that chose the bug at run time, from the same edits as the patches.

| Found in 200 seeds | Seeds that fail |
|---|---|
| `abort-not-sent`, `no-wounds` | 91, 45 |
| `failed-calls-committed`, `failed-calls-seen`, `rerun-not-compared` | 28, 21, 19 |
| `call-waits-for-younger`, `lane-not-blocked`, `read-not-locked` | 12, 6, 5 |
| `call-passes-message`, `existence-not-locked`, `read-ignores-decisions` | 2, 1, 1 |

Those 200 seeds missed `lane-not-locked`, `age-not-renewed`, `refusal-without-flush`, `range-not-locked`, `hold-of-last-sum` and `read-shows-failed-calls`. The model check finds each in one
written case, and `no-claims` too. So the two levels need each other.
