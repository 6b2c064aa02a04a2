# A repair that failed at once made the next one pay twice after a vouch or a restore

Reproduction: `early-retry-pays-twice`, with real nodes.

Found by an independent tester of the fix of [retry-after-restore-new-key](retry-after-restore-new-key.md).

## How it showed

A vouch lost the retry of a letter, which had paid another kernel. The operator retried too early, mended the cause and retried again, and that kernel was paid twice. After a restore the outside was paid under another key (`early-retry-shifts-key`). A lost call that was made again too early did the same (`failed-repair-forgets-lost-run`).

## Cause

Every attempt used up a lineage, even one that had sent nothing. And all of an incident's calls shared one count, so their order mattered too.

## Fix

Each call has its own count. A repair that fails before it has sent anything says so in its reply, and does not count.
One that has sent something still counts, even if that had no effect: a server may keep its refusal under the key, so the next attempt needs another. If a vouch has lost a later attempt than that, its first run is not recognised, and stays listed where it stands.

## Test

`lost_tasks::nor_does_one_whose_first_attempt_fails_at_once` and `fetches::a_retry_that_failed_at_once_does_not_change_the_key_of_the_next_and_one_that_called_out_does`.
Both were seen to fail without the fix.

## Cost

A reply has a new kind, and a stored incident has a count for each call.

## Still open

An independent tester found that an attempt which has only asked another actor, and then fails, still counts (`early-retry-that-asks-pays-twice`). So the next one pays twice, and the first payment stays listed.
The fix above was the attempt. To go further, a reply must say whether anything that the callee set off has called the outside, which none does. That was not built.
`lost_tasks::nor_does_one_whose_first_attempt_has_only_asked_another_actor` is expected to fail.
