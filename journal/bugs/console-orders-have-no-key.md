# The console sent a resume or a rollback without a key

Reproduction: none but its test.

Who found it is not recorded.

## How it showed

The dialog keeps one key for all tries of an order, but only remedies sent it. So a resume that had ended 504, and was sent again, was a new command, and undid a pause that another operator had given in between.
The missing header was seen in a browser; the pause that it undoes was only read.

## Cause

The two orders were written before commands took an `Idempotency-Key`.

## Fix

They send the dialog's key.

## Test

"a paused vat is resumed, and an upgrade is rolled back" now also requires the header. It was seen to fail without the fix.

## Cost

None.

## Independent check

The change was read. Each opening of a dialog makes a new key, so a second order is not taken for the first. The only other order without a key is the repair of a replica, which is no command of a kernel. Nothing was run.
