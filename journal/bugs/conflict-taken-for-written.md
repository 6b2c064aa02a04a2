# A write that S3 refused with 409 counted as done

Reproduction: `conflict-taken-for-written`

## How it showed

After four answers of `ConditionalRequestConflict`, landmarks in the store named a piece that was never written.

## Cause

`object_store` reports both 412 and 409 as `AlreadyExists`. Only the first says that the file exists.

## Fix

Only a failed precondition counts as "it exists". Any other refusal is an error, and the upload is tried again.
A first version confirmed each refusal with a `HEAD`. That cost a request, and failed behind a proxy that does not pass `HEAD` on.

## Test

`a_conflict_is_not_taken_for_a_file_that_exists`.
