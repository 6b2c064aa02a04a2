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

## Still open

A peer names only its present build. If a build with other results has served and been taken back, nothing names it. Two backups from before it then run its batches, while those are still in the third replica's log.
They halt if the third leads, which at first it does. If it restarts before they have run them, they can outvote it.

## Tests

Those about backups in the node's `builds.rs`. The open case is expected to fail.

## Cost

A byte in each write to the log. A replica that is only behind cannot be told from an old one, so after a crash amid a change of builds it may wait for the other build too.
