# The first repair of a lost call made its transfer again

**Fixed.** An independent check of the operator's tools found it.

## How it showed

A lost call had moved 5 between two firms on another kernel. After the repair they had 90 and 10. The same happened with no operator, if the caller's kernel sent the call again.

## Cause

A peer recognised only an app's messages and a branch's change. A transfer's sides are neither.

## Fix

By [one rule for all repeats](../repeats-after-a-loss.md), a peer that lists a lost message stalls every other message of that request from that kernel. Only a vote and the release of a hold pass.

## Test

`kernel/lost_repeats::a_transfer_is_made_once_whether_a_peer_or_an_operator_sends_its_call_again`.

## Cost

Such a repair ends as `not delivered`, and the operator finishes its handler's other work by hand.
