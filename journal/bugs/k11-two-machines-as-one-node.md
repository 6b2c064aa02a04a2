# Replaced disks that are a majority by themselves, and hear nobody else, still served

**Ended by [a new design](../identity.md).** A folder starts only at its own address. What is left takes a majority that is cloned with its addresses. The rest of this file is of the time before.

This is K11, which a review found. No fix can reach what is left.

## How it showed

A whole cluster was moved, and the folders that it had left behind started and served. Disks that had been replaced through a forced recovery served on, though the store had the new era.

## Cause

Only a peer could bar a disk. The store was asked once, at a start, and only for later batches.

## Fix

[The shared store is a witness too](../the-store-as-witness.md). A folder whose node has moved exits with 2. A replica of an era that an operator has given up rejoins, and so shuts.
Each node looks as it starts, every second, and before it answers anybody after a freeze.

## What no fix can reach

Disks that reach neither a later member nor the store see exactly what a healthy majority sees behind a cut link, and that must serve. Whatever told the two apart would have to reach them.
A lease would do it, but then a healthy majority would stop whenever the lender is down. For the same reason, the news takes up to two seconds to arrive.

## Test

`doubles::folders_that_a_whole_cluster_has_left_behind_do_not_start_until_they_are_copied_back` failed before the fix, since the folder served. `replaced_disks_that_serve_by_themselves_stop_once_the_store_tells_of_a_forced_recovery` has the eras.
`backups::folders_that_are_left_behind_and_are_a_majority_by_themselves_do_not_serve` has no store, and is expected to fail.
