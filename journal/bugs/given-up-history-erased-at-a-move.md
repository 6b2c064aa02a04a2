# History that a vouch gave up was deleted when its replica moved away

Reproduction: `given-up-history-erased-at-a-move`, with real nodes.

Found by an independent check of the promises.

## How it showed

A kernel was reopened from a checkpoint that was older than the history on one disk. That replica was then moved, and most of those segments were on no disk any more.

## Cause

A segment was [set aside](given-up-history-deleted.md) only once the new history overlapped it. An erasure deleted the rest.

## Fix

An erasure first sets aside each segment that the kept checkpoint does not vouch for: those beyond it and, if the kernel was ever reopened, those before a gap.
To keep all that lie before any gap was tried. That also kept the history of ordinary replicas that had one unreadable segment.
At first each such segment was logged as of a past that was given up. The simulator's seeds 179, 226 and 249 showed that to be untrue of what a crash leaves, so nothing is said of them.

## Test

`given_up::an_erasure_keeps_given_up_segments_that_the_new_history_has_not_reached` and `an_erasure_keeps_the_segments_before_a_gap_once_the_kernel_was_reopened`.
Each of these tests was seen to fail without the fix.

## Cost

Room in `given-up/`. An erasure that is cut short after it has deleted the manifest sets all that is left aside.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix was only read besides.
