# The Rust client kept sending into a dead stream

Reproduction: `rust-client-keeps-dead-stream`

Found by the review of `72f2b53`.

## How it showed

After a proxy had forgotten a stream, every call through it ended `unknown` for as long as the process lived.

## Cause

The link judged its stream by `/healthz`, which is asked on another connection.

## Fix

A stream that owes an answer and has been silent for 12 seconds is replaced. Lines whose attempts have expired still count as owed, or a
client with a short timeout would never get there. The other clients close a connection whose request has timed out.

## Test

`a_stream_that_is_dead_is_replaced_though_its_node_is_well`. It was not run without the fix.

## Cost

Where nodes wait for longer than the default ten seconds, a lone slow call is sent again after 12 seconds, and not after 15.

## Independent check

Its test was seen to fail with the limit on silence taken out.
