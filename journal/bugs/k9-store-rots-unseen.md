# Rot in the shared store went unnoticed until an audit

**Fixed.** Found by a review of the storage, by reading.

## How it showed

K9. A file of pruned history was damaged or deleted in the store. No log line or metric said so, and the versions and exports that could have replaced it ran out.

## Cause

Nothing read a file again once the nodes had pruned it.

## Fix

Each leader reads its kernel's segments, landmarks and pieces back, and looks for gaps (`storage/src/scrub.rs`). A find is logged as an error, and `CrankArchiveDamaged` fires. The nodes cannot mend what only the store had, so the manual still asks for versioning or exports.

## Test

`archive/store_scrub`, which flips a bit in every file in turn. There was no scrub to run it against before.

## Cost

Up to 256 KiB and four files a second are read for each kernel.
