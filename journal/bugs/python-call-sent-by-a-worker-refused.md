# A Python `Call` that a worker had sent was called `refused` by its maker

Reproduction: `python-call-sent-by-a-worker-refused`

Found by an independent tester of the clients and SDKs.

## How it showed

A `Call` took effect in a `multiprocessing` pool. Its maker sent it again during an outage, and was told `refused`.

## Cause

The record of a key's sends was given up at a fork, but not when its `Call` was pickled.

## Fix

Pickling or copying a `Call` gives the record up.

A key that was handed on as plain text was left open here, and is [copied-key-called-refused](copied-key-called-refused.md).

## Test

`test_a_call_that_was_pickled_may_have_been_sent_by_another_process`.
The test was seen to fail without the fix, and the reproduction no longer shows the bug.

## Cost

A refusal of a `Call` that was pickled is `unknown`, even if nobody else has sent it.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held in every variation that was tried.
