# A second run wrote a close that no majority had signed

**Fixed.** Found by an independent check of the record of requests.

## How it showed

`crank snapshot --history` failed for want of signatures, and passed when it was run again. The auditor's check then failed.

## Cause

Signatures were counted only while exporting, and the failed run's export already reached the snapshot.

## Fix

A history is reused only if a majority has signed its end. Otherwise it is extended to the present, which today's replicas sign.

## Test

`a_snapshot_is_not_written_beside_a_history_that_stays_unsigned`.
