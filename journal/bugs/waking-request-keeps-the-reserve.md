# A request that keeps waking never gives the reserve up

Reproduction: `kernel/quotas::a_timer_gives_way_though_its_request_wakes_every_ten_minutes`

Found by an independent check of [put-off-timers-never-give-way](put-off-timers-never-give-way.md).

## How it showed

A kernel's room and its [reserve](own-flood-fails-a-request.md#the-same-method-and-actor) were spent. One request had a timer that found no room, and a task that woke every ten minutes. The timer should have failed
after half an hour. After two hours it still waited. While that lasts, no other request gets the reserve. Nothing is lost, and no answer is wrong.

## Cause

Since [put-off-timers-never-give-way](put-off-timers-never-give-way.md), the half hour counts from when the request is put off. Any timer or sleep of that request that does run ends the wait, and begins the hour of its favour anew.

## Fix

The kernel notes which timer, sleep or timeout has found the reserve spent (`kernel/src/admission/room.rs`). Only that one ends the wait, by running or by failing after half an hour. The end of a wait no longer begins the hour of the favour anew,
so a request cannot keep the reserve by waiting again and again either.

## Test

That test, which was expected to fail until now. `lost_batches::a_reply_to_a_lost_task_decides_no_new_trade..` edits the head's record in its set-up, and follows its new shape. What it demands is unchanged.

## Cost

If that timer is cancelled, or a reply overtakes that timeout, the wait lasts its hour. So a request has the reserve for two hours at most before others can take it. Format: the kernel's head.

## Independent check

A sibling was reproduced: when the hour ended, the reserve went to whoever asked first. A request that kept growing asked before those that were put off, and so had it hour after hour. Now, if another request was denied
the reserve, its holder cannot have it again for twenty minutes, which is twice the longest pause of those that are put off. The holder has no reserve meanwhile, even if the other no longer needs it.
The test is `quotas::a_request_that_grows_just_as_its_hour_ends..`, which failed first.

A second check read the fix beside that of taken rows, and ran the tests of both. It did not break it. By reading, the twenty minutes count from the end of the hour. So a holder whose wait ends later than that may ask at once, like any other.
