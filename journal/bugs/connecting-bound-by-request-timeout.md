# A client with a short request timeout could not reach a slow cluster

On a very busy machine, a test of the checker with a timeout of 3 ms got "does not answer" from `Client::connect`.

## Cause

The first probe had the limit of one request. The wider kind is a fixed limit on a step that all progress depends on, where each new try starts from nothing:

- In Python and TypeScript the probe ended with the request that began it, so requests with a limit shorter than a probe all failed.
- The Rust client gave a node 2 s to describe the cluster, three times, and then failed however long its timeout was.
- A link that was down gave each probe 600 ms more than its first had taken. It never came up again on a node that had become slower than that.

## Fix

`Client::connect` has a limit of its own, and within it gives up on no node. A command gives it its `--timeout-ms`. In Python and TypeScript a probe runs on for 30 s,
and each request waits for it only as long as it may. In the background, a probe or refresh that ran out of time is followed by one with twice as long.

## Test

`crates/client/tests/client/connecting.rs`, and "a probe outlives the requests that cannot wait for it" in the other two clients.

## Cost

A Rust program with a short timeout waits 30 s for a cluster that is silent, unless it sets `connect_timeout`.
