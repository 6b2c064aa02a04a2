# The fuzzers knew neither cancels nor transfers, and no run was recorded for format 6

**Fixed in part.** Found by a review of the checks.

## How it showed

K101. The targets sent only Tidewater's requests, under the first rules. No long run of chaos was recorded either. The simulator has no shared store, no real log and only one build, and judges no read after a vouch.

## Cause

The targets had not followed the kernel.

## Fix

`batches` adopts the newest rules, and cancels requests. The new target `transfers` requires that every request ends, and that each escrow then owns what the answers add up to. [All ten targets were run](../fuzzing.md#with-transfers-and-the-third-rules), and found nothing.

The simulator's limits remain. Real processes cover them: the check of the promises has a shared store and real logs, and [now](k100-promises-without-a-rule.md) two builds and reads after a repair. No long run of chaos was made with this change.

## Test

With a kernel that sends an undo twice, `transfers` fails on the fixed inputs that CI tries.

## Cost

None.
