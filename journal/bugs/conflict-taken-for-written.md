# A write that S3 refused with 409 counted as done

Reproduction: `conflict-taken-for-written`

## How it showed

After four answers of `ConditionalRequestConflict`, landmarks in the store named a piece that was never written.

## Cause

`object_store` reports both 412 and 409 as `AlreadyExists`. Only the first says that the file exists.

## Fix

`put_new` asks whether the file is there before it says so. That costs one request for each refused write, and does not depend on how the library nests its errors.

## Test

`a_conflict_is_not_taken_for_a_file_that_exists`.
