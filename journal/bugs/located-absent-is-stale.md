# A transaction found an actor absent, and saw its opening

Reproduction: `located-absent-is-stale`

Found by an independent check of the kernel.

## How it showed

`ctx.locate` said that an account was absent, and a register on another kernel listed it.

## Cause

Every run of an attempt was given the first one's answer, and a root has no locks.

## Fix

Only the choice of a branch is kept. Whether an actor on this kernel exists is read in each run, under its lock.

## Test

`kernel/decided::whoever_sees_its_row_finds_the_actor_that_it_has_opened`

## Cost

One look-up for each such ask.
