# A look-up gave an earlier call's outcome for a key that had been used again

Found by [an independent check](../checking-closes-and-feeds.md). It is fixed.

## How it shows

A call stalls, and its key is used again after the window. An operator then decides the first call. From then on a look-up gave that decision, and not the later call's answer.

## Cause

The index took a key's newest record for its state.

## Fix

A record says whether it is a decision. The search reads on to the newest record that is none, and takes a decision only if it is about that call. If it meets a gap first, the answer is `not_indexed`.

## Test

The index's `a_decision_on_an_earlier_call_does_not_hide_a_later_one_with_its_key`.
