# An empty key made two calls one

Reproduction: `empty-key-joins-calls`

Suspected by an independent check, and then reproduced.

## How it showed

Two calls with an empty `Idempotency-Key`, or with `crank call --key ""`, were both confirmed, and one took effect. A script whose variable is not set sends just that.

## Cause

The empty text was a key like any other. Only the Python and TypeScript clients refused it.

## Fix

A node refuses it with 400: in the header of a call or a command, in a line of a batch, and as a remedy's `key`. `crank call` does not send it.

## Test

`an_empty_key_is_refused`.
The reproduction showed the bug before the fix, and no longer does. No test here was run without the fix.

## Cost

None.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held in every variation that was tried.
