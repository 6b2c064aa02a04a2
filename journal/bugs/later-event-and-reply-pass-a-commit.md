# An event or a reply passed that of a confirmed request

Reproduction: `later-event-and-reply-pass-a-commit`

Found by an independent check of the kernel.

## How it showed

A callee emitted "opened" in a transaction that got 200. The next request had it emit "closed", and its feed had that first. A workflow's reply likewise passed a message.

## Cause

Neither an event nor a reply met any lock of the part whose `Commit` was on its way.

## Fix

A reply takes its lane's lock. Those who emit at an actor share a lock, and each first flushes the roots of the others. An exclusive lock would have made a queue at an actor that only has amounts.

## Test

`kernel/decided::its_event_comes_before_that_of_a_later_request` and `its_message_comes_before_a_later_reply`

## Cost

A round trip for an event at an actor where another kernel's transaction has one open.
