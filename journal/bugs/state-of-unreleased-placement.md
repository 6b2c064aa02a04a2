# `crank state` looked on the wrong kernel, after a refused deploy with other `vats`

Reproduction: `state-of-unreleased-placement`

Found by an independent tester of the operator's tools.

## How it showed

An app's first deploy got 503, and its author changed `vats` before the next. `crank state` and `crank changes` then showed nothing for an actor that had five coins.

## Cause

The audit placed an actor by the first module that kernel 0 had installed. Only a release fixes where a type lives.

## Fix

It waits for a release that has the type, and asks the other kernels if kernel 0 has none.

## Test

`an_actor_is_looked_for_where_a_release_puts_it_and_not_a_module_that_was_only_installed`.
The reproduction showed the bug before the fix, and no longer does. No test here was run without the fix.

## Cost

A misspelled type is reported only after every kernel has been loaded.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix was only read besides.
