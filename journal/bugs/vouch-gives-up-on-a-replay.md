# `crank vouch` reported a failure while the log was still being replayed

Reproduction: three real nodes ran 150 costly messages with no checkpoint, two were wiped, and `crank vouch` had a timeout of two seconds.

Who found it is not recorded.

## How it showed

The command failed with "kernel 0 has not reopened yet" and "did not answer". The vouch had taken effect, and the kernel served a second later.

## Cause

Its timeout stood still while a replica [loaded a checkpoint](vouch-gives-up-on-a-load.md), but not while one ran the batches after it.

## Fix

A replica that says that it is `running the batches that it missed` is at work too, and the command says which node it waits for.

## Test

`vouch::time_does_not_count_while_a_replica_replays`. The reproduction failed before the fix, and ends well with it. It needs a replay that outlasts a timeout, so it is no test.

## Cost

If a replay hangs, the command waits until it is interrupted.

## Independent check

The change was read. A replica gives that reason only when it has its state, has caught up and knows a leader, so one that is shut, stranded or without a leader does not stop the clock. Nothing was run.
