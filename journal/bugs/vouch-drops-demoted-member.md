# A vouch voted out the survivor, if that had been demoted

Reproduction: the story `vouching::a_survivor_that_had_just_skipped_goes_on_from_its_own_checkpoint`. It failed once [another fix](refusal-late-after-resignation.md) had shifted its timing.

Found by a test that failed.

## How it showed

The survivor had been away, and last knew itself as demoted. It had dropped its log, and the other two disks were wiped. After the vouch the group took the survivor's checkpoint and history,
and then voted it out. No batch that a disk held was lost, but the kernel was a replica short until its placement was taken up again.

## Cause

Where no log names the members, a vouch presumes the voters that a replica last knew of. Since [demotion](dead-plus-restart.md), those may be fewer than the group.

## Fix

It presumes all that have a seat. A majority of the voters must still have had the vouch.

## Test

That story, unchanged. It was seen to fail without the fix. It meets this case by its timing.
`rejoin::tests::a_survivor_that_last_knew_itself_as_demoted_keeps_its_seat_through_a_vouch` forces it, and was seen to fail without the fix too.

## Cost

None.

## Independent check

By reading, no second leader and no loss was found. The floor and the checkpoint do not depend on the presumed members.
