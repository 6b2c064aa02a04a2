# A consumer that had connected to an empty feed skipped events in silence

Reproduction: `events-gap-from-empty-feed`, with real nodes.

Found by an independent tester of the clients and SDKs.

## How it showed

Its node was paused while 20,000 events were emitted. It went on at another node with event 4,659, and no error.

## Cause

A stream that began with the oldest event gave no cursor while that was `0`. So the client connected again without one, which means the oldest that is kept.

## Fix

A stream that was given no cursor always begins by giving one.

The tester also noted that a client's `after="now"` means the moment at which its loop first connects. That is no gap, and `docs/guide/outside.md` now says it.

## Test

`events::a_stream_is_narrowed_as_asked_and_a_cursor_that_would_skip_is_refused`.
Each of these tests was seen to fail without the fix.

## Cost

None.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix was only read besides.
