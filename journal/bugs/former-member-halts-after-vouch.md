# A node that had given a kernel up could not take it again after a vouch

Reproduction: `former-member-halts-after-vouch`

## How it showed

Node 3's replica moved away, and it deleted its data. After a vouch it was wanted again, and halted for good as "left out". The kernel was never healed.

## Cause

A dismissed replica keeps an empty log that starts where it left. The new era's leader had cut its own log since, so that position could not be
checked, and it was treated like a log that may hold batches which were given up.

## Fix

A log that holds no batch and does not name its own replica is dropped when a leader of a later era speaks. The replica then joins as a learner that has
lost its log. Such a replica can also be dismissed again in a later era.

## Test

`a_former_member_can_be_taken_on_again_after_a_vouch`, among the simulator's stories. It was seen to fail without the fix.

## Cost

None.
