# A lost request ran again if its key looked new

**Fixed.** It covers K16. A review found it, and an independent check of the operator's tools showed it on real nodes.

## How it showed

A request paid 5 on another kernel, and was lost. Its incident was discarded. Its client, whose clock was five minutes fast, repeated the UUIDv7, and the payee had 10. A text key did the same.

## Cause

The reopened kernel went only by the key's date.

## Fix

It keeps the requests that its peers have named, and refuses their keys, of any kind. For 15 minutes it also refuses a UUIDv7 that is over ten seconds ahead. See [one rule for all repeats](../repeats-after-a-loss.md).

What a peer has forgotten, its history names, in pages of 12,000 frames (`kernel/src/recovery/census.rs`). To refuse every key that might be old would have shut the kernel for a key window,
and a Bloom filter in one packet would refuse most new keys after a large loss. The census stops at 2,000,000 traces, or where the history has a gap. The incident `too old to be listed one by one` then stands for the rest.

## Test

`kernel/lost_repeats::a_lost_request_that_reached_a_peer_is_refused_under_any_kind_of_key` and `a_lost_request_is_refused_however_many_messages_came_after_it`.

## Cost

A record for each named request. A reopening waits for the peers to read their histories. A client with a fast clock is refused for up to 15 minutes.
