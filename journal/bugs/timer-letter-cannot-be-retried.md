# The dead letter of a timer could not be retried if its method was for other callers

Reproduction: `timer-letter-cannot-be-retried`, with real nodes.

Found by an independent tester of the operator's tools.

## How it showed

A timer for an `#[internal(Fan)]` method failed once. Its retry was refused as `forbidden`, so its effect was lost.

## Cause

A timer may run any method of its actor, but its retry was checked like a call.

## Fix

The incident remembers that it was a timer, and its retry is checked like one. What that handler forwards is checked as usual.

The tester also saw that such a retry reaches the successor of an actor that was destroyed meanwhile. That is no bug: a retry is a new delivery by the operator, to whichever actor has the name, as that of a message is. `docs/operations/incidents.md` now says so.

## Test

`remedies::a_timers_dead_letter_is_retried_with_a_timers_rights`.
Each of these tests was seen to fail without the fix.

## Cost

A stored incident has one more byte.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The repairs held through 130 failed retries, restarts and a replay, but for [an early retry](early-retry-pays-twice.md).
