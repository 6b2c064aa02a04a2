# A replica that was killed just after it halted lost its evidence

Reproduction: `evidence-lost-at-a-kill`

Found by [the check of the promises](../checking-the-promises.md).

## How it showed

A replica was made to diverge, and its node was killed as soon as it said `halted`. In three of six tries `crank divergence` then found that it had "saved no evidence".
The halt held, with the right batch, and nothing wrong was served. Only the means to see which crank differed was gone.

## Cause

A replica said `halted` once its log had the halt. Its archive writes the evidence on another thread, after its own copy of the halt, and nothing waited for that.

## Fix

The archive reports when the evidence is on the disk, and tries again at each tick if there was no room. Until then the replica says that it is saving its halt. An archive that hangs must
not hide a halt, so after ten election timeouts the replica says `halted`, and adds that its evidence is not saved yet. It stops answering at once in any case.
A crash before either is said loses the evidence in any design, since it is only in memory until it is written.

## Test

`busy_archives::a_replica_says_halted_only_once_its_evidence_is_saved_or_says_that_it_is_not` and `read_errors::evidence_is_called_saved_only_once_there_was_room_for_it`.
Both failed without the fix. The script that first showed the bug no longer did, and has been removed.

## Cost

An outvoted replica says `halted`, and can be repaired, one write later. No format or message between nodes changed.

## Independent check

By reading, the wait changes only what the status says. The replica drops its kernel and saves its halt in the same step as before, and neither waits for the evidence.
`halt-lost-with-log` was run again, and is gone.
