# A node that had given a kernel up could not take it again after a vouch

Reproduction: `former-member-halts-after-vouch`

Found by the review of `72f2b53`.

## How it showed

Node 3's replica moved away, and it deleted its data. After a vouch it was wanted again, and halted for good as "left out". The kernel was never healed.

## Cause

A dismissed replica keeps an empty log that starts where it left. The new era's leader had cut its own log since, so that position could not be
checked, and it was treated like a log that may hold batches which were given up.

## Fix

The label says that the log is only that record, until a leader adds to it. Such a log is dropped when a leader of a later era speaks, and the replica
joins as a learner that has lost its log. It can also be dismissed again in a later era.

The first try knew such a log by its looks: it holds no batch, and does not name its own replica. The simulator showed that a learner's log looks the same
after a skip, and that it then dropped its log for ever.

## Test

`a_former_member_can_be_taken_on_again_after_a_vouch`, among the simulator's stories. It was seen to fail without the fix.

## Cost

The format of a replica's label.

## Independent check

The fix was read, and the reproduction was run again on a very busy machine, after the later changes to vouching. It is gone.
