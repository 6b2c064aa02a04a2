# A rollback ran messages on code that could not read them

Reproduction: `rollback-half-applies-trade`

Found by the review of `72f2b53`.

## How it showed

A new version gave a leg an optional fee. After a rollback the old `decide` ignored the fee of a trade in flight, which was `settled` with 7 in cash gone. Another
trade could not read the old version's answer, and stalled with its hold open.

## Cause

Every message ran on the active module, and the check proved only that a new module suits old messages. For the same reason a message failed if an upgrade took its sender's right
to call away, or if its method was retired and two more deploys followed.

## Fix

Every message, timer and undo, and every incident that keeps one, names the module that it was written for. It runs on the latest release whose method can stand in for that module's:
it admits the same callers, reads the whole argument, and gives a result that they can read (`kernel/src/apps/route.rs`). Its reply then suits the task that waits. A message to another app names the
module of that app which was active when it was written. No kernel knows what others have in flight, so a module is dropped only when a later release can stand in for all its methods.
The kernel remembers that heir.

To refuse such a rollback was rejected. Any new optional field would have barred it for good, since nobody can tell when the last timer has run.

## Test

`in_flight::what_the_new_version_has_sent_keeps_its_meaning_after_a_rollback`, `what_the_old_version_has_sent_keeps_its_meaning_after_any_number_of_upgrades` and
`a_dead_letter_and_a_failed_undo_keep_their_meaning_until_they_are_retried`. All failed without the fix.
The simulator's sagas find the planted bug `rollback-runs-new-message` in 3 of 11 seeds.

## Cost

Each message that starts a method, and each undo, is 8 bytes longer, in streams and checkpoints. Incidents have changed, and checkpoints have a new section with 16 bytes for each module
that was dropped. A module that was rolled back, or whose method was retired, is kept until a release can stand in for it, which may be never. A timer that sets itself again can keep such code running.

## Independent check

A kernel that never had the new module, as after lost batches, held its messages back only until the rollback, and then ran them on the old code. That was reproduced. A message that names a module
which the kernel has never had is now held back until that module is deployed (`in_flight::a_kernel_that_never_had_a_module_which_was_rolled_back_holds_back_its_messages`, which failed first).
So a kernel that has lost two deploys may need both again.

Forwards, retries, calls between apps and the heirs of dropped modules were read, and no fault was found. A timer that sets itself again stays on rolled-back code only while the active
version cannot read its argument. To move it would change its meaning, so that was left.
That was later reproduced (`in_flight::a_timer_that_sets_itself_again_keeps_its_code_until_a_release_can_stand_in`), and is what [the guide](../../docs/guide/upgrades.md#rolling-back) says. The old code would drop the
timer's fee, and to stop it would end confirmed work. A mended release that can stand in takes the timer over, and the rolled-back module is then dropped.
