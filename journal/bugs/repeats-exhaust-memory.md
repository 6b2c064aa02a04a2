# Repeats of a key copied its whole result

Reproduction: `repeats-exhaust-memory`

Found by the review of `72f2b53`.

## How it showed

8,000 repeats of a call with a result of 1 MB took a node beyond 3 GB, and again at every restart.

## Cause

Each repeat had a copy of the result in its batch's notices, and another in its transcript. It cost no fuel, so it brought no checkpoint nearer.

## Fix

Repeats share a result of over 256 bytes with the page of keys that holds it (`kernel/src/admission/keys/items.rs`). A transcript spells it out once, when its request
ends, and has only its checksum for a repeat (`kernel/src/api/output.rs`). A repeat costs two units of fuel for each byte. That is added after the batch's cranks, so it
starves none.

To queue such a repeat in its lane would have paid for it more simply. But a repeat must be answered even if its vat is paused or full.

## Test

`kernel/keys::repeats_share_a_large_result_and_pay_for_it`. Without the fix it found 50 copies, a transcript of 5 MB, and no fuel spent.

## Cost

Results: the hash and the fuel of a batch that repeats a large result.

## Independent check

The fix was read, and the reproduction says gone. A second reading followed repeats within the batch in which their request ends, copies that wait in a lane, and answers to other nodes, and found each bounded.
