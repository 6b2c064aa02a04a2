# Replicas waited for ever for lost history from a former member

Reproduction: the test below. The simulator found it, with seed 501967 of `majority-wipe,kill,pause,partition,loss,move,paused-vat,remedy`.

## How it showed

A vouch left a gap in the history of a kernel that had moved. Replicas that restarted later answered, but said `catching_up` for good.

## Cause

They also asked the former member, which had erased its files. Like any replica that is behind, it answered that it had yet to archive that batch.

## Fix

An archive that has been erased promises nothing, until it is told to load a kernel again.

## Test

`a_gap_is_not_waited_for_from_a_former_member`, among the archive's tests. It was seen to fail without the fix.

## Cost

None.

## Independent check

By reading, a former member that restarts is erased again, and so still promises nothing. One that is dead, wiped or left out does not answer at all. That case is not covered by this fix,
but by [the later one for gaps](gap-never-cuts-log.md). Nothing was run.
