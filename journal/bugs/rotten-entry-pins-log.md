# One rotten entry kept all later log files from being freed

Reproduction: `rotten-entry-pins-log`

Found by the review of `72f2b53`.

## How it showed

A bit rotted in a quiet kernel's entry, and the log grew by all input from then on.

## Cause

A purge stops at an entry that it cannot move, and nothing mended that entry.

## Fix

After such a purge, the log writes that kernel's entries anew in one write, and takes those that it cannot read from the node's memory. It does so only if each has the checksum of what was first
written, so a flip in memory cannot reach the disk this way. Stopping the node would have been simpler, but a lone node would then have lost its only intact copy.

## Test

`a_rotten_entry_is_written_anew_from_memory_but_only_as_it_was`. With the fix taken out, that failed. The reproduction no longer shows the bug.

## Cost

Writes wait while all logs are read back, after each purge that has failed.

## Limits

At first a log of over 256 MiB was not written anew. The bound is now that of one atomic write of the engine, 2 GiB, and the node needs about as much memory again while it writes.
`a_log_that_is_larger_than_an_ordinary_write_can_be_written_anew` failed with the old bound. It checks the decision, and does not write that much.
A still larger log, or one whose entry is damaged in memory too, keeps its files until it is cut. That costs room for a while, and loses nothing.

## Independent check

Read, and not run. `Log::mend` writes only if every entry and the head match the ledger's checksums, does so in one atomic write with the purger paused, and does nothing while a write waits for room. No way to change or lose an entry was found.
