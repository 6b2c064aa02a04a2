# A step of a kernel's time let a late resume lift a later pause

Reproduction: the story `delays::a_step_of_the_kernels_time_does_not_let_a_resume_lift_a_later_pause`. It is a sibling of [fast-clock-hides-late-command](fast-clock-hides-late-command.md).

Found by an independent check of [fast-clock-hides-late-command](fast-clock-hides-late-command.md).

## How it showed

A resume was held up for 1.2 s between its node and the leader. A pause was confirmed meanwhile, and then the replicas' clocks were set forward by one second. The resume lifted the pause.

## Cause

A door dates a command by taking its age from the time that a leader tells it afterwards. A step forward in between makes that date too late. By reading, a step back has the same effect, since later commands are then
logged with too early a time. The group's time steps when most clocks are set, and also when the readings of most are delayed.

## Fix

Each replica keeps the steps of over 50 ms that the group's time has made in the last minute (`node/src/replica/steps.rs`). A leader puts a command's date back by as far as the time has strayed since then.

## Test

That story, with steps in both directions. It failed without the fix, at a step forward.

## Cost

A command that is under way during a step can be refused as `overtaken` by one that came before it, by no more than the step. A replica knows of no step from before its own start. No format changed.

## Independent check

By reading, the correction only ever makes a date earlier, so it can refuse a command but not let one through. No new case was run.
