# A trace left out the repairs and the cancel that came after an upgrade

**Fixed.** An independent check of the operator's tools found it.

## How it showed

After `crank upgrade`, an operator retried an earlier request's dead letter, and cancelled another. Their traces showed neither.

## Cause

Only pending messages were followed across the upgrade.

## Fix

The trace also follows the cancels of its request, and the repairs of each incident that one of its deliveries had open at the upgrade.

## Test

`format_upgrade::traces::an_earlier_request_is_found_by_its_key_with_its_later_repair_or_cancel`. It was not run without the fix, but the reproduction was.

## Cost

It restores each of its kernels as of the upgrade.
