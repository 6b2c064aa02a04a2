# Others' failures pushed a dead letter out

Reproduction: `dead-letter-pushed-out`

Found by the review of `72f2b53`.

## How it showed

One request that caused 1,000 failures made a confirmed payment's dead letter vanish, so it could never be retried. A letter of over 16 KiB could never be retried either.

## Cause

A kernel kept its last 1,000 letters, whoever had caused them, and bounded their memory by dropping large arguments.

## Fix

The bound is 16 MiB, and every letter keeps its argument. Beyond the bound, the principal that has the most loses letters, and within it the sender or the request that has the most
(`kernel/src/admin/dead_letters.rs`). The newest go first. For each principal one of them stays in the list, with the number that were `dropped`, until an operator discards it.

To refuse a principal's requests until its letters are closed was rejected. One flood of notices would stop all its trading, and messages that are already sent cannot be refused.

## Test

`quotas::a_flood_of_failures_costs_nobody_a_dead_letter` floods from one sender, one request and one principal. It failed with the fix taken out.

## Cost

An incident's record has changed, and a listing has the new member `dropped`. Making room looks at every letter, once for each 2 MiB of new ones. A principal that fills the room
with many requests from many senders loses its own newest letters, since nothing tells them from the flood.

## Independent check

Many requests of one principal, each with its own sender, pushed out a payer's earlier letters if theirs were smaller. On a cluster without tokens anybody can make those.
Senders and requests with up to 256 KiB of letters now rank by age alone (`quotas::smaller_letters_from_many_senders_and_requests_push_no_earlier_one_out`, which failed first).
A letter that came after such a flood could still be dropped with the flood's newest. The fix for [that](late-letter-dropped-with-flood.md) has replaced the ranking and the bound that are described here.
