# A dead letter that came amid a flood from many senders was dropped

Reproduction: `kernel/quotas::a_letter_that_comes_amid_a_flood_of_its_own_principal_is_kept`

Found by an independent check of [dead-letter-pushed-out](dead-letter-pushed-out.md).

## How it showed

1,400 requests each left one dead letter, from a sender of its own. The letters of payers who came late in that flood were dropped with the flood's, and could never be retried.

## Cause

Nothing refused work whose letters piled up, so the bound could be kept only by dropping some. Nothing tells such a payer from the flood.

## Fix

A letter that is kept is never dropped (`kernel/src/admin/dead_letters.rs`), which also ends the ranking of all letters. A sender or a request loses its further letters beyond 12 MiB of its own, whatever others have.
Letters from many senders are all kept. When they fill their room, the principal's calls of the methods that caused them are refused until an operator closes some.
A request may leave its letter on any kernel, so the full kernel tells all others whom to refuse (`kernel/src/admission/limits.rs`).

Refusal had been rejected, since one flood of notices would stop all trading. It no longer would: one sender cannot fill the room, and other methods are not refused.

## Test

That test, which was expected to fail until now. `calls_that_leave_too_many_dead_letters_are_refused_on_every_kernel_until_some_are_closed` failed without the fix, and also takes the refusal through lost batches.
Two older tests demanded that such a flood lose letters, and [were changed](../replaced-tests-first-fixes.md#dead-letters-from-many-senders).

## Cost

Availability: a method whose every call leaves a dead letter from a new sender is refused after about 100,000 calls, on every kernel, and stays so while the full kernel is down. Letters are closed one at a time.
A kernel can hold over 512 MiB of letters instead of 16. One sender keeps 12 MiB instead of up to 16. Protocol and format: as for [the quota of results](forwarded-results-pass-lower-quota.md).

## Independent check

The bounds that still drop letters were listed among what no fix can reach. They were choices, and [have since been removed](letter-dropped-with-its-senders.md).

By reading, one client of an open cluster can have a method refused for everybody until an operator acts, if it can make that method leave 64 MiB of letters. Other methods and other principals go on, and the refusal ends
when letters are closed. The counts are rebuilt from the letters on a restore, and the refusals are saved.
