# The check of a snapshot passed false books

**Fixed.** Found by an independent check of feeds and closes.

## How it showed

`crank snapshot --check --keys` passed a folder with an added `balances/.parquet`, and Monday's books under Tuesday's id.

## Cause

A name that begins with its only dot has no extension. Nothing tied the unsigned `snapshot.json` to the history.

## Fix

Every name that ends in `.parquet` is compared. The snapshot's time, and the time in its id, must be that of the batches which took the cut. A first try compared it with the snapshot's last batches, and refused every true snapshot.
Where the history ends at the snapshot, those batches are missing, but their times are signed as the `as_of` of each end, and `--keys` holds the date to those. It takes the median of the signers', since a replica that lags signs its own clock's time.
The id's last twelve digits are in no history, so two snapshots of one second differ only by `time_ms`.

## Test

`a_check_finds_a_hidden_table_and_a_false_date` and `a_check_with_keys_finds_a_later_date_where_the_history_ends_at_the_snapshot`.
