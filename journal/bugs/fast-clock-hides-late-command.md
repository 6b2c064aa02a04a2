# A fast clock let a late resume lift a later pause

Reproduction: the story `delays::a_fast_clock_does_not_let_a_resume_lift_a_later_pause`

Found by an independent check of [late-command-undoes-later-one](late-command-undoes-later-one.md).

## How it showed

A resume was held up for two seconds between its node and the leader, and that node's clock was 1.5 s fast. A pause was confirmed meanwhile. The resume lifted it.

## Cause

A slow word from the leader dates a command too early, and it is then called overtaken by one that came before it. To avoid that, the door
took its own wall clock if that lay within the round trip. But a slow link makes the round trip long enough for a wrong clock.

## Fix

The wall clock has no say (`node/src/date.rs`). A refusal for being overtaken also tells the time. If that gives a later date, the door tries again with it
(`node/src/door.rs`). Every date is then one that cannot be too late.

## Test

That story, which failed without the fix. `delays::a_command_that_is_held_up_is_not_overtaken_by_one_that_came_before_it` fails without the second try.

## Cost

Where every answer takes over 100 ms to reach a node, a command that closely follows another about the same thing, through another node, may be refused as `overtaken`.

## Independent check

The door's clock no longer matters, but the kernel's did. That was reproduced and fixed: [time-step-hides-late-command](time-step-hides-late-command.md).
