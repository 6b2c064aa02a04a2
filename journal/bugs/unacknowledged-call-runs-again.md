# After a vouch, a call ran a second time and no incident named it

Reproduction: none with real nodes. The tests below show it.

## How it showed

Lost batches had carried out a buyer's call and passed it on to the seller, but their ack never reached the contract. After the vouch the call was delivered
again. The seller was paid twice, and nothing was listed.

## Cause

The reopened kernel cannot tell such a call from one that was sent during the outage.

## Fix

It is only partly fixed. Each call or one-way message that was unacknowledged at the tally is now listed as stalled when it comes, with its sender and its
argument (`kernel/src/write_off.rs`). That happens only if a third kernel has heard from lost batches, since all that those sent to the sender had the ack with it.

The message still runs. To withhold it would break requests that lost nothing. To know which had run, every kernel would have to remember all that it has delivered.

## Test

`kernel/lost_books::a_call_that_lost_batches_had_passed_on_is_right_or_listed`, which was expected to fail until now, and `a_call_that_no_third_kernel_can_have_heard_of_is_not_listed`.

## Cost

A vouch can list up to a stream's window of messages for each peer, and most of them were only waiting. The record of eras has the new field `doubted`, so checkpoints changed.

## Still open

The money is wrong until an operator mends it: `a_call_that_lost_batches_had_passed_on_takes_effect_once` is expected to fail.
