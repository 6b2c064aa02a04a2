# A pause that came just after a vouch left state that no checkpoint held

Reproduction: none with real nodes. The test below shows it.

Who found it is not recorded.

## How it showed

A split actor was paused while its reopened kernel still waited for its peers' tallies. The kernel's tests then found that a restored kernel differed from the live one.

## Cause

The pause numbered a frame for each branch. But a kernel sends nothing until its streams are numbered anew, so those frames stayed in memory alone, under numbers that peers may have seen.

## Fix

Until then a pause or a resume of a vat with a split actor is refused as `unavailable`, as calls are (`kernel/src/admin/obey.rs`). To keep the frames for later would confirm a pause that no branch had heard of.

## Test

`kernel/lost_splits::a_pause_of_a_split_actor_is_refused_until_its_reopened_kernel_can_tell_the_branches`. The same steps, within another test, failed without the fix.

## Cost

Such an actor cannot be paused before its kernel runs again.

## Independent check

Every place that numbers a frame was read, and no other can be reached before the last tally. `kernel/lost_splits::no_command_numbers_a_frame_before_its_reopened_kernel_has_every_tally` now tries
quotas, a vat's limit, a pause under another name, a resume, a deploy, new rules and a second reopening. It passed at once.
