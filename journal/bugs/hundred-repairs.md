# One retry that came too early ended all repair of a task with 100 failed undos

Reproduction: `hundred-repairs`, with real nodes.

Found by an independent tester of the operator's tools.

## How it showed

A saga's 100 undos failed, and failed again at a retry. Every later repair was refused: it had had 100.

## Cause

The bound counted each call of a command, and those that had failed too.

## Fix

Once the list has 100 entries, a further repair drops those that failed, which left no effect. The bound counts the commands of the rest.

## Test

`remedies::a_retry_that_came_too_early_does_not_end_the_repair_of_many_undos`.
Each of these tests was seen to fail without the fix.

## Cost

The key of a dropped repair is known only to the logbook. After that, it would try once more.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The repairs held through 130 failed retries, restarts and a replay, but for [an early retry](early-retry-pays-twice.md).
