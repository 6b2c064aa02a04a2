# Backups that were started on another build changed released results

Found by an independent check of [upgrade-changes-an-answer](upgrade-changes-an-answer.md), with real nodes.

## How it showed

Node 2 was stopped cleanly, backed up and started. Node 3 was stopped, calls were answered, and the rest were killed. The backup was put back, and all started on a build with other results.
Node 1 halted, and the other two served other hashes for the answered batches. Two backups did the same. So did backups from before an upgrade, on the build that they were taken with.

## Cause

A replica trusted its disk to name its last vote and the build that cast it. An old copy names earlier ones.

## Fix

A replica weighs its saved votes only once its log has caught up. If that brought any batch with work, the disk may be old. It then drops its last vote, and notes
another build that a peer may have voted on those batches with. Its vote counts only where that build agrees, and not at all if it runs neither that build nor its own.

Two simpler rules were rejected on paper. To replace the replica's own build by the peer's forgets votes that it did cast. To heed every build that a peer names lets one that halted long ago stop the group.

## A second case

A peer named only its present build. If a build with other results had served and been taken back, nothing named it. Two backups from before it then ran its batches, and outvoted the third replica if that restarted first.

The cause was the same: a replica remembers its votes by a released hash and by the build that voted since, and a backup got only the second half from its peers. It now gets both.
Until its log has caught up, it saves the furthest released hash that a peer names, with the first entries that it fetches. It casts no vote until it has computed that hash, and halts if it computes another.
For this a replica saves its last released hash even when its checkpoint covers that batch.

## Tests

Those about backups in the node's `builds.rs`.

## Cost

Two bytes in each write to the log. A replica that is only behind cannot be told from an old one, so after a crash amid a change of builds it may wait for the other build too.
