# A message ran on a module whose release the kernel had missed, and left state that nothing could read

Reproduction: `cargo xtask sim --seed 7100188`, on `190d043`.

Found by the simulator.

## How it showed

A kernel lost an upgrade with its batches, and the app was rolled back. The newer module was then installed there again, and the paused vats were resumed.
From then on, every call to one firm was refused: its state "cannot go down its migration 1: no deployed module declares it".

## Cause

A message [that names a module](unreleased-code-runs.md) runs on it, even if this kernel has not released it. It stored the firm in that module's shape.
But only released modules convert state, or are kept for that. So the active module could not read the firm, and the only one that could would have been dropped after a later deploy.

## Fix

Such a message shows that the module was released elsewhere. A kernel that has taken a later release now counts it as the app's earliest, before the message runs.
So it is treated as on any other kernel: a later release runs its messages if it can stand in, and it converts state and is kept while it is needed.

## Test

`in_flight::state_stays_readable_after_a_message_has_run_on_a_module_whose_release_was_missed` failed with the same refusal without the fix. The seed passes with it.
Nobody else has tried to break this fix.

## Cost

That kernel lists the module with release number 1, whatever its number was. No format changed.

## Independent check

`Apps::infer_release` was read, and nothing was run. No fault was found.
