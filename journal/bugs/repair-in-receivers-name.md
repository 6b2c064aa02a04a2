# A lost call was made again in its receiver's name

Reproductions: `repair-in-receivers-name` and `repair-books-wrong-caller`, with real nodes.

Found by an independent tester of the operator's tools.

## How it showed

After a vouch, the documented repair of a settled trade was refused: `firm.exchange` may not be called by a firm. A method that was open to all booked the message to the wrong party.

## Cause

A repair was sent in the name of the actor that the incident's message was for.

## Fix

If the repair is that very message, it is sent in its sender's name.

## Test

`lost_tasks::a_lost_call_is_made_again_in_its_senders_name`.
Each of these tests was seen to fail without the fix.

## Cost

None.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The repairs held through 130 failed retries, restarts and a replay, but for [an early retry](early-retry-pays-twice.md).
