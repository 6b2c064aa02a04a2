# A firm learned another's cash from rejections

Reproduction: `learn-cash-without-a-trade`

Found by the review of `72f2b53`.

## How it showed

A firm with an ordinary token found another's cash to within about 1,000, and no trade could have settled.

## Cause

There were two. An offer that its maker could not cover still made the other firm hold its side, if that firm went first. And the rejection of a later offer said why the other firm refused, which
showed whether those holds had filled its room.

## Fix

A firm that asks for a trade goes first, so the other firm holds nothing, and never hears of an offer that is not covered. If the other refuses, the asker is told only that it "cannot make its side of
the trade". The exchange still gets the exact reason. Hiding the reason alone would have left the holds to be measured with a trade of one share, and to block the other firm's trades for free.

How long a refusal takes is not hidden. A split firm may recall its branches' rights before it refuses. Whether that can be measured was not tried.

## Test

`a_firm_is_not_told_why_the_other_refuses` and `an_offer_that_a_firm_cannot_cover_holds_nothing_of_the_others`, in the kernel's `trades`. Both failed without the fix.

## Cost

A trade that a firm asks for with its own token can take two more batches, since the nearer firm no longer always goes first. The effect on speed was not measured.
In the argument of `Firm::exchange`, `first_asks` takes the place of `second_asks`, and `Firm::check` is for contracts only.

## Independent check

By reading only. The asker goes first whichever side it is on, and every deliberate refusal of the other firm has the same words. Timing was not tried.
