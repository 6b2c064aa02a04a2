# Restoring an earlier close needed the lost cluster

**Fixed.** Found by an independent check of feeds and closes.

## How it showed

`crank history export --snapshot ID` asked the dead cluster, though all batches were in the place given to `--history`.

## Cause

Only the cluster map listed snapshots, and an export could not be the origin of another.

## Fix

`--history PLACE` also keeps `snapshots/ID.json`, and `--from PLACE --snapshot ID` reads it. For a close that an earlier build wrote, the error says to copy its `snapshot.json` there. Such an export has no signed end.

## Test

`the_history_of_all_days_is_private_and_gives_an_earlier_one_without_the_cluster` and `an_export_can_be_made_from_an_export`.

## Cost

None.
