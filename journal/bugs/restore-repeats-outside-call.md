# After a restore, one call to the outside was made under a second key

Reproduction: `restore-repeats-outside-call`

Found by the review of `72f2b53`.

## How it showed

A task was asleep at the cut, and then charged a card. After the restore it woke again and charged under another `Idempotency-Key`.

## Cause

The key was a hash of the seed and the place of the crank that made the call, and those differ in each future.

## Fix

The key follows from what caused the call (`kernel/src/outside/lineage.rs`). A request gets a lineage when it is logged. Each message, timer, undo and call gets one from its
task's, and from how many the task has made before. A key from the task alone would not do, since the task that calls out may itself begin after the cut. A request with a
UUIDv7 gets its lineage from that, so it is the same even if the request is lost and sent again. An operator's retry gets a new one. The key also covers the bytes of the request, or a
server could answer a new request with the response to another.

## Test

`what_was_saved_before_a_kernel_went_back_calls_out_under_the_same_keys_again` and
`a_lost_request_calls_out_under_the_same_key_again_if_its_own_key_cannot_be_used_anew`.
Both failed with the fix taken out.

## Cost

Formats: each message that starts a method is 8 bytes longer and takes one short hash, and a task is about 11 bytes longer. This was not measured.

## What no fix can reach

The kernel cannot know that two calls are the same if the second future makes them differently: with other bytes, or after another number of messages. Nor can it tell a lost
request with a text key from a later use of that key. Those get new keys, unless the actor sets its own.

## Independent check

The lineages were read, and no two calls of one history were found to share a key. A key from the text key alone was considered. It would give a later use of that key the first use's key, and a server could then
drop a new charge. The kernel has the same state in both cases, so it cannot be right in both, and the README says so.
