# A bit that flipped in one replica's memory became history

Reproduction: `flipped-bit-poisons-history`

Found by the review of `72f2b53`.

## How it showed

A bit flipped in a log entry that a replica had already run. The replica wrote that batch to its history and stayed `serving`. Exports took its copy and
did not replay, and replicas that were rebuilt from it inherited the damage.

## Cause

Replicas voted on what a batch did and on a checkpoint's root, but never on the bytes that they recorded. Those wait in memory for a whole checkpoint's
interval, with no checksum. The same held for the recorded hashes, for the tail that goes to exports and the shared store, and for entries that a leader
sends to a follower that is behind. A flip in the `checkpoint` field changed no hash even before the batch ran.

## Fix

- The vote on a checkpoint covers a fingerprint of the history's summary as well as the root. A replica that is outvoted writes nothing and halts. What
  waits in the archive for that vote is checked again before it is written, and a checkpoint is loaded only if its summary has the agreed fingerprint.
- A tail cannot wait for a vote, so a batch ends in a checksum from when it is encoded, and each hash in the gate has one. A replica that finds one wrong when it
  runs, sends, seals or exports a batch drops its kernel, takes the entry from its disk or a peer, and loads again (`node/src/replica/damage.rs`).
- An export compares the replicas' digests, leaves out a replica that the others contradict, and fails on a tie (`audit/src/majority.rs`).

The first attempt asked only the peers. The simulator's new `flip` fault stopped a kernel with it (seed 259 at the time): a leader's uncommitted entry was the only
copy, and its restarted peers waited to catch up to it. So the replica asks its own disk too, which also serves a kernel with one replica.

If a bit flips between the encoding of a batch and its write, and no peer has received the batch, no intact copy exists. That replica then waits until a new leader
replaces the entry, and with no peers it waited for good, until [it learnt to look for the bit](lone-flip-waits-for-ever.md). It gives no wrong answer.

## Test

- `node`, `flips::`: every byte of a batch, at leader and follower, before and after it has run; a flipped hash; a flip on a disk, and one in every
  memory; a replica with the right root and another history.
- `storage`, `archive`, `flips::`: the vote covers batches and hashes; a false summary is neither loaded nor taken from a peer.
- `audit`, `a_tail_that_other_replicas_contradict_is_not_exported`.
- The simulator's fault `flip`.

Each of the named tests failed with the new checks taken out. The simulator's fault was run only with them in.

## Cost

A batch is 8 bytes longer, and is checksummed each time that it is sent, received, run or sealed. The check of a checkpoint's batches, or of a tail, runs on the
node's thread. Each checkpoint in a testimony or verdict is 32 bytes longer. None of this was measured. A replica with a damaged batch stops serving until it has
loaded again. The formats of batches, manifests and peer messages changed.

## Independent check

The mending and the export's comparison were read, and no wrong answer was found. A summary that is false in an export was still believed: see
[false-summary-restored](false-summary-restored.md). A lone replica whose only copy was damaged waited for good: see [lone-flip-waits-for-ever](lone-flip-waits-for-ever.md).
