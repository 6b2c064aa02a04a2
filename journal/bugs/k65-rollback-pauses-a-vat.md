# After a rollback, one timer that changes a row with a new optional field pauses its vat

**Fixed in part.** It was known, and an independent check of apps showed it on a cluster.

## How it showed

After a rollback, one timer changed a row with a new optional field. Its pooled vat was paused, and 10 of 10 calls to other actors got 503.

## Cause

A delivery that was held back stayed at the head of its lane, and its whole vat was paused.

## Fix

In a pool's vat the delivery is set aside (`queue/mail/aside.rs`), with what must come after it: its actor's own timers, and messages from the same vat. Clients and all other work go on. The next release or a `resume` puts the messages back at the front of their lanes.

A later message from the same vat waits even if it is for another actor, since messages between two vats keep their order. Actors that share a vat only by `beside` are still paused together.

## Test

`held_back::a_timer_that_is_held_back_stops_no_other_actor_of_its_pool`, which also requires the old behaviour under rules 2, and `messages_from_one_vat_keep_their_order_however_many_are_set_aside`.

## Cost

It needs rules 3, and has two new sections. A kernel sets aside at most one `vat_backlog`, and then pauses the vat as before. A request that sends behind such a message waits, where it was refused.
