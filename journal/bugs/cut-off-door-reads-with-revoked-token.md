# A revoked token read through a node that had missed the revocation

Reproduction: `cut-off-door-reads-with-revoked-token`

## How it showed

[A leader refused calls](suspended-node-honours-revoked-token.md) that a node had admitted without knowing of a revocation, but it answered that node's reads.
So a read that waited at a node through a cut got the present state once the cut had ended, long after its token was revoked.

## Cause

The leader compared the door's last revocation with its own only for calls and commands.

## Fix

It does so for every read of actors' data too: views, requests, state, events, dead letters and stalled tasks. A node's own reads go through, since it learns of revocations by them.

A node that is cut off from all that know of the revocation still answers `min_batch` reads from its own replicas. No fix can reach that: it sees the same as a lone replica in an outage
in which nothing was revoked, and there it must answer. It shows only what it had when it was cut off.

## Test

`a_leader_shows_such_a_door_no_actor_but_lets_it_catch_up`. It was seen to fail without the fix.

## Cost

A door that lags a revocation by over five seconds has those reads refused with 503 until it catches up, whatever their tokens. No format or message has changed.
