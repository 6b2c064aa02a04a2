# A history that grew fast outran the scrub

Reproduction: none but the test. It was noted in the independent check of [scrub-starved-by-checkpoints](scrub-starved-by-checkpoints.md).

## How it showed

While a history grew by more than 128 KiB a second, its old segments were never read again, so rot in them was not found.

## Cause

A pass ends at the newest segment, and its pace was fixed.

## Fix

The scrub reads as many more bytes as the archive has written, so it always gains on the end at its pace. To end a pass where the history ended when it began was rejected on paper: new segments would wait for a second pass.

## Test

`scrub::a_history_that_grows_faster_than_the_scrubs_pace_does_not_outrun_it`, which failed without the fix.

## Cost

An archive reads and checks as much history again as it writes. What that costs in speed was not measured.

## Independent check

It was only read. What was written is allowed for once, and no debt is left of it. No fault was found.
