# A rollback to an unfit module was refused with the advice to try again

A trial met this after `crank upgrade`, with an old module that had an escrow.

## Cause

The advice was added to every error.

## Fix

It is left out for `bad_module`.

## Test

`a_cluster_that_was_killed_under_load_keeps_every_answer_and_its_history`.
