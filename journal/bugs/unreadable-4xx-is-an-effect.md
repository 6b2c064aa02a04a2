# A call that was turned down was undone, if the response could not be read

Reproduction: `unreadable-4xx-is-an-effect`

Found by an independent tester of the clients and SDKs.

## How it showed

A 402 with a Latin-1 body had the refund sent for a charge that was declined. A 503 with such a body was not tried again.

## Cause

A response that was too large or not text lost its status, and counted as final and as possibly carried out.

## Fix

It keeps its status and headers, which count as any other's do. The actor still gets a `violation`.

## Test

`a_status_counts_even_if_its_response_cannot_be_read`.
The reproduction showed the bug before the fix, and no longer does. No test here was run without the fix.

## Cost

None.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held in every variation that was tried.
