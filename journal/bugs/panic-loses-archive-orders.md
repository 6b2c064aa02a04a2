# A panic made an archive forget orders that are given only once

Reproduction: none but its tests. It was found in an independent check of [shrink-check-cut-short](shrink-check-cut-short.md).

## How it showed

- An archive panicked as it opened. It never learnt that its replica was left alone, and so never checked its history or fetched a damaged segment from a former member.
- The evidence of a divergence was dropped by a panic, or by an erasure, if it had not been written yet.
- An erasure that panicked was never finished, and its replica heard nothing else until a restart.

## Cause

The orders that waited were in a local variable, and a restart began from a blank archive.

## Fix

An order stays in the archive's queue until the archive is open, and an erasure until it is done. A panic makes it forget what it has read, but not what it was told: its peers, a halt, evidence,
and the orders that are not for the kernel which its replica now drops.

## Test

`storage`, `archive`, `panics::*`. All four were seen to fail without the fix.

## Cost

An erasure that panics every time is tried again at each tick. No format or message has changed.

## Independent check

The change was read, and its tests were run. Nothing was found. An order is taken off the queue before it is obeyed, so only an erasure is repeated after it has panicked. `a_crash_at_any_step_loses_nothing_that_was_kept` passes in 20 s, where it took 21 s or more before.
