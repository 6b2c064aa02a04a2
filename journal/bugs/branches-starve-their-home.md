# A sold-out actor could not be restocked while its branches flooded it

Reproduction: `kernel/stormy_shops::a_sold_out_shop_can_be_restocked_while_its_branches_ask_more_than_it_can_answer`

Found by an independent check of [the escrow's move into the kernel](../the-kernels-escrow.md), which brought it. It was in no release.

## How it showed

A split shop had no seats, so its branches passed every sale to the home, three times as fast as that could refuse them. A client's deposit reached the home's queue.
After a thousand more deliveries there, it had not run.

## Cause

A branch's question is urgent, and an urgent lane went before all other lanes of its vat, without any limit. So no request, reply or timer of the app ran at the home while one was left.

## Fix

After about one urgent message in sixteen, the lane that has waited longest joins the urgent ones for one message, if it has waited for 1,024 of the queue's tickets (`queue/urgent.rs`).
The ticket picks that one in sixteen, so nothing more is saved.

## Test

That test. It was seen to fail without the fix.

## Cost

A look at each of the vat's lanes, once in sixteen urgent messages. Behind a long backlog, urgent messages share the vat with one other in sixteen. Neither was timed.
