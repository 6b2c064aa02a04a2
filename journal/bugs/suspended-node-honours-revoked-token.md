# A node that had been suspended honoured a revoked token

Reproduction: `suspended-node-honours-revoked-token`

## How it showed

A node whose machine had slept through a revocation let the token trade.

## Cause

It noticed an absence only by its steady clock, which stands still in a suspend. A pause that fell while it was asking around also went unnoticed.

## Fix

It goes by whichever clock says more, and asks again if it was stopped while it asked.

A node that is **cut off** still goes by what it last heard. If it and a majority of a kernel are cut off from the control plane, nothing can mend that: they see the same as
in an outage of the control plane, through which they must serve. If it is cut off alone, it changes nothing meanwhile. But what it admits in the last seconds of the cut, or in the first
second afterwards, can still reach a kernel. That could be mended, by having a kernel's leader refuse a door that knows fewer revocations than it does. It has not been done.

## Test

`a_node_that_wakes_from_a_suspend_asks_what_was_revoked_before_it_judges_a_token`. It failed with only the steady clock.

## Cost

Each request reads one more clock and takes a shared lock. When the wall clock is set forward by two seconds or more, tokens wait for one round of questions.
