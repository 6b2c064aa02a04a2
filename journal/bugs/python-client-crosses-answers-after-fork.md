# After a fork, the Python client gave a call another call's answer

Reproduction: `python-client-crosses-answers-after-fork`, with real nodes.

Found by an independent tester of the clients and SDKs.

## How it showed

A parent made one request, and then forked its workers. 76 of 400 calls got the answer to another, so that payments that were made were reported as refused.

## Cause

All the children wrote to the parent's pooled connection, and each read whichever answer came first.

## Fix

Each process has its own connections.

## Test

`test_a_forked_child_does_not_use_its_parents_connection`.
Each of these tests was seen to fail without the fix.

## Cost

None.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix was only read besides.
