# After two kernels were recovered, an old request's messages kept being given up

**Fixed.** Found by a review of the limits.

## How it showed

K117. A request had been passed on in batches that two kernels lost. Its later messages between them stalled, and so did those of an operator's repair, so nothing could finish it.

## Cause

The request was marked for good, and only a repair's first message was exempt.

## Fix

All that follows from a repair with `--accept-repeat` is exempt, until the next loss. Other messages of that request may be repeats, so they still stall and are listed.

## Test

`a_request_that_was_given_up_goes_on_across_kernels_once_an_operator_consents`.

## Cost

None.
