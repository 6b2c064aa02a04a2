# An audit against an empty receipts file passed

Reproduction: `empty-receipts-pass`

## How it showed

`crank history verify --receipts` checked nothing and exited with 0 when the file was empty, as a failed download leaves it.

## Cause

Nothing required a receipt, and the count was printed only if it was above zero.

## Fix

Each file must hold a receipt, also for `crank replay`. Reads, refusals and lines of other text used to fail the file. They are now passed over and counted.
Text that may hide a receipt is an error that names its line, since skipping it would weaken the audit in silence.

## Test

`receipts_file::tests`, in the CLI.
