# A dead letter ran after it was discarded

Reproduction: `discarded-letter-runs`, with real nodes.

Found by an independent tester of the operator's tools.

## How it showed

The retry of a letter waited at a paused vat. The operator discarded the letter, as the refusal of any other remedy advised. After the pause it ran and paid, and no incident was left.

## Cause

A discard was allowed while a repair was under way, and does not call that back.

## Fix

A letter cannot be discarded until its retry has ended. The reason for allowing it has gone, since the roll call after a vouch ends a repair whose reply was lost. To drop the retry as it is delivered was considered, but its handler may have begun.

## Test

`remedies::a_dead_letter_cannot_be_discarded_while_its_retry_waits`.
Each of these tests was seen to fail without the fix.

## Cost

None.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The repairs held through 130 failed retries, restarts and a replay, but for [an early retry](early-retry-pays-twice.md).
