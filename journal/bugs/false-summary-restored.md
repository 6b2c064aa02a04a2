# A checkpoint with a false summary passed replay and was restored

Reproduction: `false-summary-restored`

Found by the review of `72f2b53`.

## How it showed

A forger changed the summary in a checkpoint's manifest. `replay` passed the export, and a cluster that was founded on it could never be exported.

## Cause

No hash covers a summary, and only the check of signatures worked summaries out from the batches. The summary at the start of each segment was taken on trust in the same way.

## Fix

A replay and a restore both carry the summary through every segment (`Segment::follow`), and compare it with each segment's own and with the checkpoints'.

## Test

`a_checkpoint_with_a_false_summary_is_not_passed_and_then_restored`, which was marked as expected to fail and now demands both refusals, and
`a_segment_with_a_false_summary_is_neither_passed_nor_restored`.
Both failed with the fix taken out.

## Cost

A replay reads the segments that it runs a second time, and both it and a restore unpack every segment. This was not measured.

## Independent check

The code was read, and nothing was found. The changed tests are [as strict as before](../replaced-tests.md).
