# A lost request ran again if its key looked new

**Fixed in part.** It covers K16. A review found it, and an independent check of the operator's tools showed it on real nodes.

## How it showed

A request paid 5 on another kernel, and was lost. Its incident was discarded. Its client, whose clock was five minutes fast, repeated the UUIDv7, and the payee had 10. A text key did the same.

## Cause

The reopened kernel went only by the key's date.

## Fix

It keeps the requests that its peers have named, and refuses their keys, of any kind. For 15 minutes it also refuses a UUIDv7 that is over ten seconds ahead. See [one rule for all repeats](../repeats-after-a-loss.md).

What is left is a request whose messages the peer has forgotten, under a text key or a UUIDv7 whose date has passed. To refuse all of those would shut the kernel for a key window.

## Test

`kernel/lost_repeats::a_lost_request_that_reached_a_peer_is_refused_under_any_kind_of_key`.

## Cost

A record for each named request, up to 6,000 for each peer and recovery. A client with a fast clock is refused for up to 15 minutes.
