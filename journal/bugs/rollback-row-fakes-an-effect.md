# After a rollback, a row that was written back unchanged counted as an effect

Reproduction: `rollback-row-fakes-an-effect`, with real nodes.

Found by an independent tester of the latest fixes.

## How it showed

Version 2 stored an invoice, and was rolled back. Version 1 charged it again, which changed nothing. The saga failed, and the refund was sent.

## Cause

The [comparison of rows](row-shape-fakes-an-effect.md) migrated the stored one only upwards.

## Fix

It migrates it in either direction. An independent check has only read this fix.

## Test

`rewrites::nor_is_a_row_that_is_written_back_after_a_rollback`.
It was seen to fail without the fix.

## Cost

One more migration when such a row is overwritten. Such a write drops the newer version's fields, as [any write after a rollback does](../../docs/guide/upgrades.md), and now does so behind a `failed` too.
