# A signed export lacked a request that was older than its `as_of`

Reproduction: `export-omits-answers`

Found by the review of `72f2b53`.

## How it showed

The leader answered a request and was paused. An export left that request out, and a majority signed that it held all until a later time.

## Cause

A follower learns that a batch has passed the gate after the client does. It signed its own end with its own clock, without asking whether there was more.

## Fix

A replica reads its clock, makes a linearizable read, and waits until it has that read's batch. Only then does it sign. It does the same before it lists its
history, so that the export has the answer too. Without a leader it still lists, but does not sign.

## Test

`a_replica_that_is_alone_does_not_sign_that_its_end_is_the_latest`, which failed without the fix. The wait before listing has no test of its own: one that
killed the leader just after an answer passed without the fix as well, and was dropped.

## Cost

An export, and a trace of a running cluster, take a linearizable read for each replica, and wait up to 4 s for each replica of a kernel that has no leader.

## Independent check

An export of a kernel without a leader could still lack an answer and exit with 0: see [leaderless-export-passes](leaderless-export-passes.md).
