# A replica that was left alone let the others go before it had read its history

Reproduction: none but the tests. It was found in an independent check of [shrink-erases-last-copy](shrink-erases-last-copy.md).

## How it showed

A replica that is left alone reads its history before the other copies go. It stopped doing so as soon as it got a newcomer, which has no copy yet. And it claimed the whole history
until its archive had got round to the order, which lets the steward remove the others' nodes. The tests show those claims, and no segment was lost in a cluster.

## Cause

Any peer counted as a second copy, and only the archive knew that a check was due.

## Fix

A check that has begun is finished. The replica counts it as begun when it gives the order, and the archive always reports its end.
A first form of this still said `serving` meanwhile, which operators take as leave to replace the next disk. The simulator found that, with seed 1799171421000050. It now says `catching_up`.

## Test

`scrub::a_replica_that_is_left_alone_reads_its_history_before_it_calls_it_whole` has a case with a newcomer. That and
`busy_archives::a_replica_that_is_left_alone_claims_no_more_history_than_its_archive_has_read` failed without the fix.

## Cost

A group that shrinks to one and soon grows again keeps its former members' data for longer. A replica that is left alone answers while it reads its history, but its node is not ready until then.

## Independent check

If the archive panicked in the order that begins the check, it forgot the check, and its replica did not. After a repair that replica would have said `catching_up`, and claimed no history, until a restart.
The check now begins again after a panic. `scrub::a_check_outlasts_a_panic_in_the_order_that_begins_it` was seen to fail without that. An erasure, a recall and a restart during the check were read, and found sound.

A panic that came sooner, as the archive opened, still [lost that order](panic-loses-archive-orders.md). That was reproduced and fixed.
