# Messages waited for each other's lanes for ever

Found by the simulator, with `--programs --with majority-wipe`, in 4 of 120 seeds.

## How it showed

A healed cluster never finished its clients' work. The recovery had only made the queues long.

## Cause

A transaction that a message has begun blocks that lane. If it [sends and then calls](call-overtakes-earlier-send.md), it waits for a whole other lane, also for younger messages. Those may wait for the lane that it blocks. No order keeps every promise then.

## Fix

Such a transaction fails, and its message is a dead letter (`crank/txn/circles.rs`). To pass the lane would have reordered messages silently. The oracle allows that failure only where the message's own would have passed an earlier one.

## Test

`send_order::one_of_two_messages_fails_if_each_must_follow_the_other`

## What is left

The circle is suspected, not proved: a younger message that waits 300 ms for older ones is enough, also if a pause is the cause. The oracle does not know this failure in a workflow's call.

## Cost

A circle stands still for 300 ms or more. Behind a younger message, such a transaction tries again every 600 ms.
