# Many slow reads make a kernel unavailable

Reproduction: `slow-reads-make-a-kernel-unavailable`

**Fixed.** Found by an independent check of [reads at one moment](../reads-at-one-moment.md), which brought it in.

## How it shows

150 clients read a view of about 40 ms, at three actors with open transactions, on a busy machine. With no fault, writes wait 3 to 7 s, and writes and reads get 503, "no majority of its replicas has agreed".
Before, the excess reads got 429 and no write was refused. The same load with a cheap view does no harm.

## Cause

This comes from reading the code. `CombinedReads::start_round` put all waiting views of a kernel behind one fence, whatever they cost.
A late round raised the patience of the next, until the lease was `longest_lease`. That is as long as a kernel may stand still before it counts as blocked.

## Fix

A round's views get one run of the kernel, which ends with the view that uses up its fuel. The leader gives the others back, and does not run them behind the same fence.
They come first in the next round, where senders take turns, and get 429 after 600 ms. Hundreds of cheap views still fit in one run.

## Test

`the_costly_views_of_one_round_do_not_all_run_behind_its_fence`, and `a_view_that_a_round_has_no_time_for_comes_first_in_the_next_and_is_refused_in_the_end`.
The first reproduction is not in the repository, and was not run again.
