# A sound request was called bad because its node had been paused

Reproduction: `late-body-called-bad`

Found by [the check of the promises](../checking-the-promises.md).

## How it showed

In a full run of `checks/promises`, a node was paused for 3.5 s between a call's head and its body. It then answered 400 `bad_request`, and the rule `shape` objected.
The call had no effect, but clients do not try a 400 again, so a pause cost more than time.

## Cause

A body has the request's time limit to arrive, and the node blamed the client whenever that ran out.

## Fix

The answer is 503 `timeout`, which is refused and may be sent again. A node cannot tell a slow client from a slow link or its own pause.

## Test

`a_body_that_is_late_may_be_sent_again`. It was seen to fail without the fix.

## Cost

A client that never finishes its body gets 503 where it got 400.

## Independent check

By reading, 503 is true. Calls, commands and deploys all read their whole body before they hand anything to a kernel, so nothing of this attempt was saved. Like any refusal, it says nothing of an earlier attempt.
