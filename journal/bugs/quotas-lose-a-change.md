# Of two changes of quotas, one was lost

Reproduction: `quotas-lose-a-change`

Found by the review of `72f2b53`.

## How it showed

Two operators changed different quotas at once. Both got 200, and one change was gone.

## Cause

The server read all quotas, and logged all of them again with its one change.

## Fix

The command names only the quotas that change, and the kernel applies it to those in force.

## Test

`kernel/commands::changes_of_different_quotas_both_stand`. The old command could not say a partial change, so this test cannot be run without the fix.

## Cost

Format of batches and of the logbook: `SetQuotas` holds `QuotaChanges`. The logbook shows only the quotas that were named.

## Independent check

The reproduction is gone. By reading, changes of the policy are worked out anew from the latest map and saved by compare-and-set, so they lose nothing.
