# Messages waited for each other's lanes for ever

Found by the simulator, with `--programs --with majority-wipe`, in 4 of 120 seeds.

## How it showed

A healed cluster never finished its clients' work. The recovery had only made the queues long.

## Cause

A transaction that a message has begun blocks that lane. If it [sends and then calls](call-overtakes-earlier-send.md), it waits for a whole other lane, also for younger messages. Those may wait for the lane that it blocks. No order keeps every promise then.

## Fix

Such a transaction fails, and its message is a dead letter (`crank/txn/circles.rs`). To pass the lane would have reordered messages silently. The oracle allows that failure only where the message's own would have passed an earlier one.

The first fix guessed the circle: it was enough that the younger message ahead had waited 300 ms for older ones, whatever held those up. A pause or a long queue then made dead letters without need.
Now each root that blocks a lane and lets go behind messages sends a search along the waits, and only a search that comes round fails anybody. It fails the oldest, so two searches agree. That one must be waiting for a younger message.

A search could carry its path, but would then grow with a chain of waits. It carries one mark, which moves on as in Brent's algorithm, so it also ends if it began outside the circle.

## Tests

In `kernel/send_order`: `one_of_two_messages_fails_if_each_must_follow_the_other`, `only_one_message_fails_in_a_longer_circle` and `no_message_fails_behind_one_that_only_waits_for_a_pause`.

## What is left

The oracle does not know this failure in a workflow's call.

## Cost

A circle stands still for 300 ms, and for up to three rounds of the search. A root that has let go sends one more message, and no longer tries again every 600 ms.
