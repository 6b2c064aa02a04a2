# One actor's due timers held up everyone's

Reproduction: `timers-starve-neighbours`

Found by the review of `72f2b53`.

## How it showed

When 500,000 costly timers of one actor fell due, another actor's sleep of 10 ms took 35 to 46 s.

## Cause

Alarms went into their lanes in the order in which they fell due, 2,048 a batch. Vats took turns only after that, and each of those 244 batches ran a costly crank.

## Fix

When more alarms are due than a batch moves, each vat gets an even share (`kernel/src/crank/alarms.rs`). One vat's alarms keep their order. The costly cranks are [spread out](hot-actor-starves-neighbours.md) too.

## Test

`kernel/fairness::a_sleep_and_a_timeout_do_not_wait_behind_the_due_timers_of_another_vat`, which allows them one batch. It failed without the fix. In the reproduction the sleep now takes 0.3 s.

## Cost

Two more trees in memory, which list each vat's alarms and its first. Every timer, sleep and timeout pays for that when it is set and when it ends, which was not measured.
Results: the order of alarms, when over 2,048 are due. If over 2,048 *vats* have alarms that are due, those that have waited longest go first.

## Independent check

By reading only: one vat's alarms still leave in the order in which they fell due, a batch always moves at least one, and the two trees are rebuilt on a restore and compared with the live ones in the kernel's tests.
