# A failed write ruined the auditor's file of keys

**Fixed.** Found by an independent check of nodes, whose disk was full.

## How it showed

`crank history keys` left the file cut short, and no later run could read it.

## Cause

The file was written in place. No other command rewrites a file that cannot be made again.

## Fix

A draft beside it is synced, and then takes its place.

## Test

`kept_keys_outlast_a_write_that_fails`. Only the reproduction, which does the same, was run without the fix.

## Cost

None.
