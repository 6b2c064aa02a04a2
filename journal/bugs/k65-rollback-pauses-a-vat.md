# After a rollback, one timer that changes a row with a new optional field pauses its vat

**Fixed in part.** It was known, and an independent check of apps showed it on a cluster.

## How it showed

After a rollback, one timer changed a row with a new optional field. Its pooled vat was paused, and 10 of 10 calls to other actors got 503.

## Cause

A delivery that was held back stayed at the head of its lane, and its whole vat was paused.

## Fix

In a pool's vat the delivery is set aside (`queue/mail/aside.rs`), with what must come after it: its actor's own timers, and messages from the same vat. Clients and all other work go on. The next release or a `resume` puts the messages back at the front of their lanes.

The first fix missed a pool that is placed `beside` another actor, whose vats have other numbers.

## What no fix can reach

A later message from the same vat waits even if it is for another actor. The first message cannot run, since it would lose the field. It cannot fail, since it may be the second half of a trade. And the later one cannot pass it, since messages between two vats keep their order.
What waits must also have a bound, so a vat whose messages fill it is paused.

## Test

`held_back::a_timer_that_is_held_back_stops_no_other_actor_of_its_pool`, which also requires the old behaviour under rules 2, `messages_from_one_vat_keep_their_order_however_many_are_set_aside` and `a_pool_that_is_placed_beside_another_actor_goes_on_too`.
`a_message_for_another_actor_passes_one_from_the_same_vat` is expected to fail.

## Cost

It needs rules 3, and has two new sections. A kernel sets aside at most one `vat_backlog`, and then pauses the vat as before. A request that sends behind such a message waits, where it was refused.
