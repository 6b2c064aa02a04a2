# A UUIDv7 that was dated hours ahead was admitted again after a vouch

Found by an independent check, and never released. It is fixed.

## How it shows

A reopened kernel refuses an unknown UUIDv7 from before the reopening, since lost batches may have used it. A key from a client that takes local time for UTC looks later than that, so its request ran again.

The check expected a second effect, and saw none in three trials: a peer answers a repeated message from its incident. By the code, that ends once the incident is repaired or resolved, and
does not cover messages that are too old to be listed. Those cases were not run.

## Cause

A key could be dated one window ahead, and [the window grew](../keys-on-disk.md) from 15 minutes to a day.

## Fix

It may be 15 minutes ahead at most, as before. A key that is ahead by less, but by more than the outage lasts, still passes for new.

## Test

`lost_batches::a_key_that_is_dated_an_hour_ahead_is_admitted_neither_before_a_loss_nor_after`.
