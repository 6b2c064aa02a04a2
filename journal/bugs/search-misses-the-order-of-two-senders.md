# The search for a serial order gave up on a right history

Reproduction: `simulate --programs --with majority-wipe --seed 22` at 866ae493. The fault was the judge's, not the kernel's.

## How it showed

"The search for a serial order was cut short", at "r121.0.1 is not the next message of any lane".

## Cause

`r116` and `r121` ran at the same time, and shared only reads and a lane. `r121`'s message was the first in it, but `r116` seemed to be decided earlier, so the search put that first.
The two messages were delivered 16 s later, so the mistake showed some 300 places further on. The search spent all its tries among those.

## Fix

Each round is first tried with a guide: no message is sent before one that was delivered earlier in its lane (`oracle/src/search/deliveries.rs`). The guide only leaves orders out, so it cannot make a wrong history pass.
The rounds without it are as they were, and only they can show that there is no order. With the guide the search finds an order for this seed.

## Test

`search::tests::senders_that_share_only_a_lane_are_put_in_order_however_late_it_is_served`.

## Cost

A search that fails can take twice as long.
