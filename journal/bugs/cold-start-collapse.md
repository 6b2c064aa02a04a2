# On a very slow machine, a full load that meets a whole firm shuts that firm for tens of seconds

**Open.** An independent check of heavy load found it (K53). What is left is a matter of speed: no answer is wrong, and it passes by itself. [Its reproduction](../../checks/known-bugs/tests/load/cold-start-collapse.py) is expected to fail.

The reproduction gives the largest firm's kernel a node of its own, with 2.5 times the CPU of an average kernel among 64. On one busy machine that is 0.015 cores.

## The cause

Before its branches relieve it, a home has a fixed amount of work: the messages that its peers may send before they hear that it is full, and the opening of each branch. Those quotas do not shrink with the machine, so the time goes with the inverse of its CPU.

| `bench-kernel surge --kernels=64 --headroom=2.5`, whose fuel goes with the rate | 1,200 a second | 2,000 | 2,500 | 3,600 |
|---|---|---|---|---|
| p99 of 20 s | 15.5 s | 8.3 s | 6.2 s | 4.1 s |
| p99 of their last half | 932 ms | 108 ms | 56 ms | 40 ms |

At 25,000 a second, `a_cold_start_is_over_within_half_a_second_and_its_merge_leaves_the_home_most_of_its_time` holds it to half a second. Real nodes, at 3,635 trades a second, gave this in one run each:

| The home's cores | Seconds with a p99 over 2 s | Trades given up |
|---|---|---|
| 0.06 | 0 of 20 | 0 |
| 0.03 | The first 10 of 20 | 2,422 |
| 0.015 | The first 59 of 60 | 30,106 |

In the last run the node got less than a second of CPU in all, and was stopped for over a second at a time.

## What was tried

A slow vat is full at 256 messages, while a backlog splits an actor only above 500. We guessed that such a firm never splits, and let a full vat count as behind. No figure of the benchmark changed, so that was taken out. Smaller quotas would be tuning, and were not tried.
