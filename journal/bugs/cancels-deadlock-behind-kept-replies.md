# Cancels waited for each other in a healthy cluster

**Fixed.** Found by an independent check of [the second fix for overtaken replies](refused-cancel-reorders-messages.md), which had caused it.

## How it showed

Sixteen clients cancelled requests that each had two busy callees. All of them hung.

## Cause

A cancel that had been decided sent its undos, which waited behind another cancel's kept reply, and the reverse.

## Fix

That fix is undone, since the old bug was milder. No undo waits behind a kept reply.

## Test

`so_does_another_requests_undo` is expected to fail, and so notices if an undo waits there again. No test has the whole deadlock.

## Cost

None.
