# An export took a failed read for a missing file

Reproduction: `throttled-store-called-lost`

## How it showed

S3 answered 503 for three seconds. At a segment, `export --from` said that the backup had no intact copy of a batch. At a checkpoint, it succeeded without it.

## Cause

The export tried each replica in turn and dropped every error. A replay did the same with pieces, and a node with the listing of its shared store.

## Fix

Only "not found" means absent. If no copy is found and a read has failed, that failure is the result. A node's inventory says why its store could not be listed.
A missing bucket is an error, though S3 answers 404 for it. A checkpoint that really lacks a piece is named in the report. Commands retry for 20 s, and not for one.

## Test

In `audit/tests/replay`: `a_read_that_fails_is_reported_with_its_cause_and_not_as_an_absent_file` and the two after it. In `s3::tests`: throttling and the missing bucket.
