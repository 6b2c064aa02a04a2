# After a vouch, a retry heard `unsent` of a payment that the lost retry had made

Reproduction: `unsent-after-repeated-retry`, with real nodes.

Found by an independent tester of the latest fixes.

## How it showed

A letter's retry paid the outside, and a vouch lost it. The next retry met a server that was down, and its actor heard `unsent`.

## Cause

A repair has the same keys as its lost run, but its request was in no doubt.

## Fix

The repairs of an incident that is older than a reopening, or that lost batches may have run, lose the mark which shows that a request is new. An independent check has only read this fix.

## Test

`fetches::a_call_may_be_a_repeat_if_lost_batches_may_have_retried_its_letter`.
It was seen to fail without the fix.

## Cost

Their calls count as effects even if they are turned down.
