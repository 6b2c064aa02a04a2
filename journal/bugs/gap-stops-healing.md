# A kernel with a gap in its history could not replace a dead member

Reproduction: none but the tests. It came with the fix of [gap-never-cuts-log](gap-never-cuts-log.md).

Found by an independent check of [gap-never-cuts-log](gap-never-cuts-log.md).

## How it showed

Every replica had lost a segment, and then one of them died. Its successor stayed a learner for good, so the kernel went on with two voters.
If the member had died before the gap was found, it was replaced, but no replica ever said `serving` again or cut its log.

## Cause

A replica passes over a gap only when every peer has denied having it, and the dead member never answers. The learner had to pass the gap to be promoted. In the second case
the dead were asked as former members until the log was cut beyond the change, which could not happen while they were asked.

## Fix

A denial says if its sender knows the gap to be lost, and the asker takes that over. It still asks everybody for the segment. A replica that has served for 30 election timeouts
no longer waits for former members. They keep their data while there is a gap, and the leader still fetches from those that are alive.

## Test

The stories `gaps::a_dead_member_is_replaced_despite_a_gap` and `gaps::a_member_that_died_before_a_gap_was_found_is_not_waited_for_once_it_is_replaced`. Both failed without the fix.

## Cost

The archives' `Deny` has one more field, which changes the protocol. A replica says `serving` despite a gap that a former member could fill, if that one has been away for 30 s.

## Independent check

Former members and verdicts were attacked, and gave way: see [removal-forgets-last-copy](removal-forgets-last-copy.md) and [lost-verdict-outlives-copy](lost-verdict-outlives-copy.md).
By reading, a verdict that is taken over wrongly deletes nothing, since dismissals go by histories without a gap.
