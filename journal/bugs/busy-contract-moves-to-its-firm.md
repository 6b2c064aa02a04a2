# One busy contract's trades get no answer for 15 to 30 s

**Fixed.** Found by an independent check of the nodes under load (L48).

## How it shows

Three nodes with 2 ms between them, no fault, and 4,000 trades a second with moving firms and exact funds. In about one run of five, one contract settled only ten trades a second, and over a hundred ended as `unknown`.
Its vat made thousands of deliveries a second until long after the load.

## Cause

A trace of one such trade showed two causes.

1. When a firm splits, merges or lacks rights, a few roots take locks, and a crowd forms at their contract. Its requests then [moved](../hot-fields.md) to the busiest vat that they called, which was a firm's.
   A firm's amounts need no lock that conflicts, so that gained nothing. But the contract was now a part, and locked for several round trips by every trade. So the crowd never ended.
2. A trade reads its contract, calls the firms, and then writes. All that waited took the lock to read together, and the oldest wounded the others when it came to write. So each commit cost one attempt of every waiter.
   The budget took each of those attempts for one that was served, and so refused too late.

## Fix

1. A request whose own vat is crowded moves only to one that has had a crowd too (`crank/txn/moves.rs`).
2. An attempt that cannot write what it has read beside an older transaction starts again, and from then on takes that lock to write at once (`Setback::Rewrites`).

| The longest wait in four runs of the simulator | Seconds | Deliveries, in thousands |
|---|---|---|
| Before | 6.8 to 19.5 | 44 to 223 |
| With the second alone | 2.9 to 4.2 | 26 to 33 |
| With the first alone | 0.3 to 0.8 | 25 to 32 |
| With both | 0.3 to 0.5 | 25 to 31 |

The first was then still the wider rule below. As it is, the test's three runs take 0.25 to 0.36 s.

**A wrong guess:** that no request should move to a vat without a crowd. A request that has moved tells its own kernel of no further crowd, so kernels then disagreed on the busiest.
Three overloaded accounts of the clearing example made 0.5 trades a round in place of 9.7.

A request that calls a busy firm first and a crowded actor afterwards still moves to the firm. That actor then serves one for each round trip, and its budget refuses the rest.

## Test

`trades_of_a_busy_contract_do_not_move_to_a_busier_firm` in the simulator. `each_of_a_crowd_that_reads_calls_and_writes_runs_only_a_few_times` on bare kernels, where each made 223 deliveries before.
The first reproduction shows it too seldom to prove a fix, and was not run again.
