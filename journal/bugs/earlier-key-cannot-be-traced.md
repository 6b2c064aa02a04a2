# A call from before an upgrade could not be found by its key

**Fixed.** An independent check of the operator's tools found it.

## How it showed

`crank trace --key`, which the manual names as the way to find a call from before `crank upgrade`, said that this history cannot be searched.

## Cause

Only the old program can decode those batches, and it has no `--key`.

## Fix

The bytes of the key and its actor are sought in the earlier batches. The old program's list of deliveries then says which batch admitted the request.
The index still begins at the upgrade (K76), so a look-up over HTTP gets 410, as the manual says.

## Test

`format_upgrade::traces::an_earlier_request_is_found_by_its_key_with_its_later_repair_or_cancel`. It was not run without the fix, but the reproduction was.

## Cost

Such a search reads all earlier segments of one kernel.
