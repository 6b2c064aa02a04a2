# A sound log was called damaged after a full disk

Reproduction: `sound-log-called-damaged`

Found by the review of `72f2b53`.

## How it showed

All disks were full for a moment, and later all nodes crashed. Each set its intact log aside, and 20 of 20 confirmed firms were gone after the vouch.

## Cause

When raft-engine cannot write the header of a next file, it leaves that file behind and goes on in the old one. Recovery took every file but the newest for
finished, unless the newest was empty. So the zeros or the torn write at the end of the file in use counted as damage.

## Fix

The stamps say which file was in use: the one that holds the newest (`storage/src/log/layout.rs`). Files before it must be whole, and its own header must be.
Files after it hold no whole write, whatever their number, length or content, and are deleted once the log is judged sound. A rule by length would not do,
since the leftover can be a recycled file with a good header and old writes.

The last files are also synced, and dropped from the page cache, before they are read. Otherwise the first stamp after a restart could reach the disk
without the write before it, which a killed process or a failed sync had left in the cache, and the next start would find that write lost.

## Test

In `storage/tests/disk/leftovers.rs`, `a_log_opens_whatever_a_failed_rotation_has_left` and `a_log_opens_after_several_failed_rotations_and_again_after_that`
both failed without the fix. `a_failed_rotation_hides_no_damage_to_a_synced_write` guards the other side. The sync before reading has no test, since that takes a power cut.

## Cost

A start reads all of the log's files once more. Damage to the very last write passes for a torn tail also when an unused file follows it, as it always did when none does.

## Independent check

The layout and the judgement were read against failed rotations, recycled files and moved stamps, and no fault was found. Damage to the last write was taken for a torn
tail however old that write was: see [idle-write-taken-for-torn](idle-write-taken-for-torn.md).
