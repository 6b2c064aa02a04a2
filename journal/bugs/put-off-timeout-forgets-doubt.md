# After a vouch, a timeout that was put off left its request unlisted

Reproduction: the test below

Found by an independent check of [own-flood-fails-a-request](own-flood-fails-a-request.md).

## How it showed

Lost batches may have timed a call out. After the vouch its timeout rang again, found no room for the request's result, and was [put off](own-flood-fails-a-request.md#the-same-method-and-actor). Then the reply came.
So the request went on in another way than the lost batches may have, and no incident [said so](waiting-task-written-off.md).

## Cause

A call's mark that it may have timed out is cleared when its timeout rings. It stayed cleared when that crank was taken back.

## Fix

A sleep or a timeout whose crank is taken back is restored as it was before it rang (`kernel/src/crank/resume.rs`). That also goes for one that a migration holds back.

## Test

`kernel/lost_nothing::a_task_is_listed_if_its_reply_overtakes_a_timeout_that_lost_batches_may_have_had`, which failed before the fix. No test has a migration hold such a timeout back.

## Cost

None.

## Independent check

The change was read, and its test was run. A call that is held back now keeps the alarm that has rung, as it does while that waits in its lane. A request is listed once however often it is put off. Nothing was found.
