# After a vouch that found no gap, a request ended otherwise than its client was told, with no incident

Reproduction: none with real nodes. The test below shows it. The README had it under "What no fix can reach", and an independent check found that it did not belong there.

## How it showed

Lost batches ended a request, and its client got the answer 101. No other kernel had heard from those batches. After the vouch the request went on and ended with 1, and nothing was listed.
A cluster of one kernel never finds a gap, so there it was so after every loss.

## Cause

[The fix for such requests](answered-request-runs-again.md) took a reopening without a gap to have lost nothing. It is true that no kernel can tell the two apart. But it need not: a request that is listed with the words
`this goes on` ends just as it would have. So to list it is safe in both pasts, and to spare it is safe in only one.

## Fix

What is in doubt no longer depends on a gap (`kernel/src/recovery/doubt.rs`). That removes three special cases: for answers to clients, for [the order of replies and timeouts](lossless-vouch-lists-requests.md), and for messages
between two reopened kernels. Nothing more is written off. `crank vouch` says where to look.

## Test

`kernel/lost_traces::a_request_that_lost_batches_had_answered_is_listed_though_no_gap_is_found`, with one kernel and with three. It was seen to fail without the fix.
[Two checks were changed](../replaced-tests.md#a-vouch-without-a-gap-lists-requests).

## Cost

A vouch under load now lists requests even if it has lost nothing: those that were ready to run, or whose replies were on their way, if they have effects. An operator compares and discards them. A vouch at rest lists nothing.
No format or message has changed, but the results of batches after a reopening have.

## Independent check

*The listing is needed.* Without it a request that lost batches had answered is neither right nor listed. It cannot be spared where nothing was lost: a kernel is reopened only if its replicas cannot prove that, and even a disk that answers may be an old copy.
By reading, only what lost batches could have moved is listed, and only once on each kernel.

*It could do harm* in two ways, which are [fixed](listing-takes-a-requests-room.md). A test now shows that such an incident cannot be retried or decided, and that to discard it neither ends its request nor sends or loses an undo.
By reading it has no hold and no request, so closing it ends no hold and tells no client anything.

Also by reading: if an earlier vouch had found a trace of a request that is still under way, a later one without a gap can now give it up at a race. That request did touch lost batches, and is listed.
