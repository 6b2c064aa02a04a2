# Snapshots of running nodes bar the true folders if one kernel was quiet

**Ended by [a new design](../identity.md).** Copies do not start at other addresses. The rest of this file is of the time before.

An independent check of [the holder](../the-store-as-witness.md#the-holder) found it. The script `quiet-kernel-lets-copies-bar-live-folders` shows it.

Snapshots boot at other addresses while the cluster is down. A kernel that has had calls since stays shut, but a quiet one elects a leader. That records a move, though nobody calls the copies, and the true folders are then refused.
Their data is untouched. The refusal names the file `nodes/N` to delete, but first advises copying the stale folder.

This is what [hot-copies-bar-live-folders](hot-copies-bar-live-folders.md) left. No fix was built, so these are arguments:

| Option | |
|---|---|
| Record a move only once no kernel is shut | The quiet kernel could confirm calls meanwhile, and the first folders would later serve without them. That is worse than a refusal |
| Let no kernel of a moving node serve while another is shut | That would be right, but a vouch must still get through. It needs a new state of the node |
| Record the move at the first confirmed call | Timers and messages have effects without a call |
