# After a restore, a payment that was sent again under its UUIDv7 was still called `unsent`

Reproduction: `unsent-after-restore-resent`, with real nodes.

Found by an independent tester of the fix of [unsent-after-restore](unsent-after-restore.md).

## How it showed

A client paid after the cut, and sent the same key to the restored cluster, whose server was down. The actor heard `unsent`, though the payment stood.

## Cause

The time of the restore was taken from the first batch after its own. On real nodes that is a new leader's empty one, which has no time, so it was that of the cut.

## Fix

Only a batch with a time of its own counts. A key is dated by its client's clock, so this needs that clock to be less far ahead than the restore took.

## Test

`fetches::a_call_may_be_a_repeat_if_its_key_was_made_between_the_cut_and_the_restore`.
It was seen to fail without the fix.

## Cost

None.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held but for [a repeated retry](unsent-after-repeated-retry.md).
