# A revoked token read through a node that had missed the revocation

Reproduction: `cut-off-door-reads-with-revoked-token`

Found by [the check of the promises](../checking-the-promises.md).

## How it showed

[A leader refused calls](suspended-node-honours-revoked-token.md) that a node had admitted without knowing of a revocation, but it answered that node's reads.
With real processes, a node that reached only a kernel's leader showed a token a value that was written eight seconds after its revocation, while its calls got 503.
In two more tries the node had heard of the revocation, and answered 401.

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

## Independent check

The node in this case is not cut off from all that know, and its own replica went on getting new batches. So three more reads showed it new data, and each is now refused too.

- **A `min_batch` read of its own replica.** The leader's verdicts now carry the revocation that it demands, and a follower leaves to the leader any read that was admitted without it.
- **The combined read of a split actor**, which the leader's door took before the replica saw it.
- **The read of a branch**, on a kernel that knows better than the actor's home.

`a_follower_shows_such_a_door_no_actor_either` and `a_leader_reads_no_split_actor_for_such_a_door` were seen to fail without this. The cost is one more number in a `Verdict`, which changes the peer protocol.

That change was read in turn. A follower refuses only what its leader would, since each verdict replaces the number, and the door then asks the leader. A door that heeds the revocation is never refused.
