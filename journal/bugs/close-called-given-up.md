# A replica that was behind was taken as proof that a close did not exist

**Fixed.** Found by an independent check of the record of requests.

## How it showed

A read at a confirmed close got a final 409 while only a stale replica answered, and 200 later.

## Cause

A history that ended early counted as absence, though its replicas had said that they heard no leader.

## Fix

Every such conclusion goes through `Auditor::absent`, which fails as unavailable if a kernel that was read may be behind. That covers snapshots, traces, keys and actors. An export at a snapshot does likewise.
Answers that are not errors, such as a trace's pending messages, still describe the history as far as it was read.

## Test

`a_replica_that_may_be_behind_proves_no_absence`.

## Cost

While a kernel has no leader, a question about something that never existed gets 503, not 404.
