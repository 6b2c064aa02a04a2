# The debug assertions of the log's engine were off

**Fixed.** Found by a review of the checks.

## How it showed

K106. About 35 assertions of raft-engine, among them those on its index of entries, were turned off because one had fired in a correct run.

## Cause

That one counts the files that are kept for recycling, and writes during a purge make it untrue. Cargo cannot turn off just one.

## Fix

All are on again. When that one fails, the purge has deleted its files, has recycled none and holds no lock. So the purger goes on after that message, and after no other.

## Test

`writes_that_fill_files_during_a_purge_do_not_fail_the_log` brings the race about. With the assertions on and the purger as it was, it failed with `assertion failed: recycled_len <= remains_capacity`. No other assertion fires in the tests of the log, of full disks and of bad disks.

## Cost

None. A release build never had them.
