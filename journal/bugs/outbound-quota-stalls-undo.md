# Someone else's slow calls kept a refund from being sent

Reproduction: `outbound-quota-stalls-undo`

Found by the review of `72f2b53`.

## How it showed

While a stranger had 1,000 calls open to a slow server, an order's refund failed as `unsent`, and the order stalled with its charge in place.

## Cause

Every call beyond the kernel's bound failed at once, whatever its task had done so far. The second step of a saga, a timer's call and an operator's repair met the same.

## Fix

A call beyond the bound fails only if it is the first thing that a client's request does. Any other waits in the kernel until an answer makes room (`kernel/src/outside/fetch.rs`).
Undos, with all that they call, have a second bound as large as the first, and go first. Next come the calls of requests that hold little, so nobody waits for the whole of a flood.
The calls that wait count against [their request's quota](one-relay-exhausts-memory.md).

## Test

`fetches::a_request_under_way_waits_for_room_and_its_undo_has_room_of_its_own`. It failed with the fix taken out.

## Cost

Checkpoints have a new section, and a call names the batch that opened it. A call's timeout does not count the time that it waits for room. Twice as many calls can be open.

## Independent check

A large call that waited for room never got it while new requests made small calls, since those took each bit as it came free. No call now passes those that wait ahead of it
(`fetches::a_large_call_that_waits_for_room_is_not_overtaken_for_ever_by_new_requests`, which failed first). So a new request's first call is `unsent` whenever any call waits.

The keys were read. A call that waits keeps the key of its lineage, and is checked against the open ones as it is opened.
