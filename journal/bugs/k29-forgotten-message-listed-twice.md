# After two forced recoveries, one payment had two incidents

**Fixed.** It covers K29, which the check of [unsent-message-listed-twice](unsent-message-listed-twice.md) left open.

## How it showed

A message was listed as `this may never have left`. Its receiver's kernel then lost batches, and it was listed again.

## Cause

The second listing knew nothing of the first.

## Fix

The second replaces the first if that is open. If an operator has sent the message again, only that repair is listed. One that was discarded is listed again, since it may have arrived and is now gone.

## Test

`kernel/lost_repeats::a_message_that_may_never_have_left_has_one_incident_after_its_peer_has_lost_batches`.

## Cost

A record for each such repair.
