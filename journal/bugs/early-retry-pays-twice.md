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

## An attempt that had only asked another actor

An independent check found that such an attempt still counts (`early-retry-that-asks-pays-twice`), so the next one paid twice. Two more cases have the same cause, a repair whose lineage is not the lost run's:
the first retry after a vouch that had lost two, and a payment that an operator makes by hand for a lost call.

The kernel now refuses each repair that it cannot show to be safe (`may_repeat` in `admin/remedy.rs`). The node then asks every kernel what the lost batches sent for that request, and puts that in the refusal.
The operator goes on with `accept_repeat`.

| Not built | Why |
|---|---|
| Give every attempt the lost run's lineage | A server outside may keep its refusal under the key, so the next attempt could never succeed |
| Count attempts only in the keys of calls to the outside | Actors would be paid once, but the outside still twice |
| Refuse only if some kernel lists a message that stands | Calls to the outside are never listed, nor are old messages, and a kernel may not have listed its own yet |

The price is that the refusal is sometimes needless. Nothing dates a request, so in a cluster that has ever had a vouch, every incident with the code `callee_stalled` needs consent.
One gap is left: a handler that turns its lost call's `stalled` into an error of its own leaves an ordinary stalled task, and calls made by hand for it need no consent.

`lost_tasks::nor_does_one_*` has the three cases. `incidents::a_repair_that_may_repeat_a_lost_payment_shows_it_and_needs_consent` has real nodes and the command line.
