# Two machines ran as one node, and the same cash was spent twice

Reproduction: `two-machines-one-node`

Found by the review of `72f2b53`.

## How it showed

An empty machine took a dead one's place, and the dead one later booted at another address. Both ran as node 3. After one partition each half
had a majority, and both halves confirmed a trade with the same cash.

## Cause

Nothing told a node's disks or processes apart. Recovery assumed that a new start of a node means that the last one has ended, and a peer took
up again with whichever process spoke to it.

## Fix

Every start of a node is an incarnation, ordered by disk and then by start, and a node hears only the latest. A witness saves a peer's new disk
before it speaks to it, and tells others on every connection ahead of its next frame. A replica voids what the earlier process promised.
[recovery.md](../../docs/internals/rejoin.md#a-disk-that-was-replaced) has the argument. It covers an old machine that was only paused, and a copy of a disk
that starts beside its original. The table of incarnations replaces the table of moves.

Three simpler designs were rejected on paper:

- A disk id in the cluster map needs the control kernel, which has no majority just when most disks must be replaced.
- A bar at the successor's witnesses alone fails in a group of five. A leader that has not heard counts itself, the old disk and one witness,
  while the successor and the other two witnesses elect another. So the news must travel ahead of that witness's acknowledgements.
- Refusing the old disk everywhere would lose the only copy of a batch when a lost disk is found again. So it may take the place anew, as a later
  disk, if a peer dials the node and reaches it.

No bar can stop replaced disks that are a majority by themselves and hear nobody else, such as the one disk of a group of one.

## Test

In `cluster`'s `members`: `a_disk_that_was_replaced_is_turned_away_even_by_peers_that_have_restarted` and
`of_two_copies_of_one_disk_the_one_that_ran_first_stops`, both seen to fail without the fix. `a_replaced_disk_that_is_put_back_in_its_successor_s_place_catches_up`
and `a_lost_disk_that_is_found_again_lets_a_vouch_lose_nothing` guard what the bar must not break.

Each rule has a test of its own: `a_new_disk_is_not_heard_until_there_is_a_record_of_it`, `news_of_an_incarnation_travels_ahead_of_the_next_frame`,
`a_process_that_was_replaced_loses_its_connection_and_is_told_why` and `a_peer_that_was_superseded_is_forgotten_and_its_testimony_dropped`.
All four were seen to fail with the rules taken out. A run by hand with five replicas, in which the old machine was only cut off, spent the same cash twice
before the fix and not after it.
The simulator has none of the server's handshake, so its fault `two-machines` runs both processes under a model of these rules. With that model's bar taken out, 2 of 150 seeds lost a
committed batch, and with it none did.

## Cost

- Formats: the peer handshake, the knock, one new frame, and the `map` file, which now also holds the incarnations.
- Every node writes its `map` file when any node starts, and each new connection begins with about 40 bytes for each node of the cluster.
- A node whose disk is full or hangs cannot speak to a node that has joined or been replaced since, until it can save that.
- A disk that is put back after an empty one has run in its place restarts its own process once.
- Each read from a peer's socket takes one shared lock, and each frame that is sent reads one atomic number. This was not measured.

## Independent check

It found [replaced-disk-hides-a-loss](replaced-disk-hides-a-loss.md) and [restart-aborts](restart-aborts.md), and both are fixed.

A run by hand with TLS held. The old disk was turned away at another address, and served nobody while it claimed its successor's. When one peer's route
then led to it, it took the place once, under requests to all four processes, and none of the 45 that were confirmed was lost.

By reading: whoever has the join secret can take a node's place as an empty disk, so false news of incarnations gives them nothing more. A
restored copy of a disk has that disk's number, so its original is not barred, and counts as an old copy if it starts later.
