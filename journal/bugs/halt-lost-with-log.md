# A diverged replica served again if its log lost the halt

Reproduction: `halt-lost-with-log`

Found by the review of `72f2b53`.

## How it showed

A replica diverged, and was killed while its slow log had yet to save the halt. Another had saved it, and then a bit of its log flipped. Both came back
as `serving` with a clean status, so nobody was told to test the machine.

## Cause

The only record of a halt was the replica's label in the log. A damaged log is set aside whole.

## Fix

The archive saves the halt too, in `kernels/K/halt`, and answers every `Load` with it until a repair or an erasure. Either copy is enough, and each restores the other.
A damaged file counts as a halt. On a full disk it is written as soon as there is room. A repair overwrites it before deleting it, since a deletion is not synced.

The evidence file could not serve: it outlasts the repair, and a replica that panics has none. A replica that is left out of a vouch saves no such file, since its checkpoint shows that again.

## Test

The story `halt_without_log`, and `halts::a_halt_outlasts_a_full_disk_and_damage_but_not_a_repair_or_an_erasure`. Both failed with the fix taken out.
The simulator's judge no longer excuses a halt when a damaged log leaves that file in place.

## Cost

There is a new stored file, `kernels/K/halt`. A node that crashes within moments of a repair may come back halted, and needs the repair again.

## Limits

A crash before either write has reached the disk leaves the disk as a crash just before the divergence would, and a wiped disk has no record at all. The replica is then
rebuilt from an agreed checkpoint, so nothing wrong is served. It had not been reported as `halted` in the first case.

## Independent check

The reproduction no longer shows it (run). The orders of a crash, a repair and the two writes were only read. Either copy that survives a repair halts the replica again, which is the stated cost,
and no order was found that loses a halt which had been reported.
