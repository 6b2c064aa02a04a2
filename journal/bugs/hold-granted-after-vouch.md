# A home granted a hold to a task that had been written off

Reproduction: `hold-granted-after-vouch`

Found by the review of `72f2b53`.

## How it showed

A branch had asked its home for a hold when its kernel lost batches. The home recovered, and then granted it. Nobody ever ended that hold.

## Cause

The request waited at the home through the recovery, and the home could not know that its task was gone.

## Fix

A branch's request names the recovery that it was made under, and the home decides it under no other. It answers with the new number instead, and a task that is still
there asks again. The same goes for a change that is to be applied.

## Test

`kernel/lost_books::the_home_grants_a_hold_only_to_a_task_that_has_outlived_the_loss`, in both languages. Its first form failed with an earlier Rust SDK, and
[waiting-task-written-off](waiting-task-written-off.md) says how it has changed.

The reproduction pauses a home and expects its branch to go on, but a pause now stops both. A copy that resumes the branches after that pause no longer shows the bug.

## Cost

A change that reaches a closed branch of an actor that has been through a recovery takes two calls to the home. The message `change` has the member `recovery`.

## Independent check

The copy differs from the reproduction by the one line that resumes the branches, so it is as strict.
