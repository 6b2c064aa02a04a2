# A switch of rules that failed locked out the build that the kernels waited for

**Fixed.** Found by an independent check of the upgrade.

## How it showed

After a crash, the new program's kernels waited for the old one. `crank rules 3` failed, but the old program then exited with 2.

## Cause

The map was changed first, and the idle control kernel served though no other did.

## Fix

The switch is refused unless every kernel answers a linearizable read, which one that waits for another build does not.

## Test

`a_switch_of_rules_locks_no_build_out_while_a_kernel_does_not_serve`.

## Cost

One read of each kernel. A switch cannot begin while a kernel is down.
