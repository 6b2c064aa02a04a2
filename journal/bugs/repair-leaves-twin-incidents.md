# A repair listed its lost call a second time, and mending both paid twice

**Fixed.** Found by an independent check of [the fix for exact repairs](repair-repeats-what-stands.md).

## How it showed

Two kernels had lost batches of one request. The exact repair of the caller stalled, and left a twin of each incident.

## Cause

After such a loss, each further message of that request is given up. Only a repair that may repeat anything was excepted, and a first exact repair no longer is one.

## Fix

Every repair that has an operator's consent is excepted. What a peer lists as standing is still not run again.

## Test

`nor_does_one_exact_repair_of_each_call_that_is_gone`, which paid twice without the fix.

## Cost

None.
