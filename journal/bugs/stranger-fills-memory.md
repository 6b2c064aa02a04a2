# Connections with no token filled a node's memory

Reproduction: `stranger-fills-memory`

Found by the review of `72f2b53`.

## How it showed

29 MB of HTTP/2 trailers, on 250 connections with no token, grew a secure node by 2.4 GB.

## Cause

Strangers' limits counted connections and answers, and not bytes. One byte of a head or of trailers can name a whole field, which takes 72 bytes
once it is unpacked. Heads that never end, over HTTP/1.1 or in TLS, did the same more slowly: 8,192 connections could each hold 128 KiB.

## Fix

Until a connection has shown a token, a meter (`http/meter.rs`) stands in front of TLS and another in front of HTTP. Each charges the most that
the bytes can come to take, before they are parsed. The porch has 128 MiB for all strangers and 16 MiB for one. When it is full, the oldest of the costly
strangers makes way, and nobody is read until its memory is free. Turning newcomers away instead would have let a few connections keep out everybody.

The peer port has no meter. A caller there can hold one TLS message of 64 KiB for three seconds, and there are 4,096 seats.

## Test

`trailers_do_not_fill_a_nodes_memory` and `heads_that_never_end_are_hung_up_on_before_they_fill_a_nodes_memory`, in `security/strangers.rs`. Both
failed without the fix. `porch.rs` and `meter.rs` have tests of the accounts.

## Cost

A connection is read 2 KiB at a time until its first token is accepted. Afterwards each read and write costs two branches. When more than about a
thousand new connections have finished TLS and shown no token yet, the oldest are closed.

## Independent check

The meter and the porch were read, and no way past them was found. The peer port's bound of one TLS message held for strangers, but not for [a removed node's petitions](removed-node-renews.md#independent-check).
