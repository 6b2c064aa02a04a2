# A failed call was printed without its receipt

**Fixed.** An independent check of the manual found it.

## How it showed

`crank call --json` printed a failure without its `kernel`, `batch` and `hash`, so `crank replay --receipts` refused the file.

## Cause

The Rust client's `Problem` had no such fields.

## Fix

It has a `receipt`, which is read and printed beside its other members.

## Test

`format_upgrade::traces::an_earlier_request_is_found_by_its_key_with_its_later_repair_or_cancel`. It was not run without the fix, but the reproduction was.

## Cost

None.
