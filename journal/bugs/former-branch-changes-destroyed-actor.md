# A handler at a former branch changed an actor that was destroyed

Reproduction: `former-branch-changes-destroyed-actor`

Found by an independent tester of the core.

## How it showed

A handler slept at a branch, checked `ctx.exists()`, and added 30 seats. Meanwhile the concert had merged and been destroyed. The change was confirmed, and a concert that was opened later with 10 seats had 40.

## Cause

`exists` was true at every branch. And the news of a `destroy` gave a branch [a number after all of the old actor's](timer-of-a-closed-branch.md), so the changes and timers of its handlers passed for a successor's.

There were two siblings. A recovery gives every branch such a number too. And a change that waited at the home through a `destroy` was asked for again, of a successor that had split by then.

## Fix

In both SDKs, that news leaves a branch with the old actor's last number. No handler of a successor runs there before the branch is opened again. Until then `exists` is false.
The home also fails a branch's change if the actor was destroyed while that waited, or was destroyed and does not exist.

A branch that has not heard yet, or has heard of a recovery since, still says that its actor exists. It cannot know without asking the home, which fails its changes.

## Test

`kernel/lost_destroys`, in both languages: `a_handler_that_sleeps_at_a_branch_through_a_destroy_leaves_nothing_to_a_successor`, `nor_does_its_change_or_its_timer_reach_a_successor_that_is_open_already` and
`a_change_that_waits_at_the_home_through_a_destroy_is_not_asked_of_a_successor`. Each was seen to fail without the fix.

## Cost

`exists` reads a row at a branch, and the home reads its status again for a branch's change. That was not timed. Fuel and hashes change, and no format.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held in every variation that was tried.
