# The TypeScript client waited for ever behind its own streams

Reproduction: `ts-client-waits-for-ever`

Found by the review of `72f2b53`.

## How it showed

With 128 streams of events open, a call never ended. With a paused node, calls ended 128 at a time, long after their timeout.

## Cause

Streams and requests shared a pool of 128 connections, and a request's clock began only once it had one.

## Fix

The clock begins when the request is made. Streams of events have connections of their own, in the Python client too, where they made calls time out.

## Test

"neither streams nor stuck calls keep a call from ending". It was seen to fail without the fix.

## Cost

A client may hold more than 128 connections to a node.

## Independent check

The Python half had no test. `test_streams_of_events_leave_connections_for_calls` was seen to fail with streams put back in the pool.
