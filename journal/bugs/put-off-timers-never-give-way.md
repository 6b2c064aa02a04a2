# Timers that were put off waited for ever, and a sleeper did not wait at all

Reproduction: the tests below

Found by an independent check of [own-flood-fails-a-request](own-flood-fails-a-request.md).

## How it showed

With a kernel's room and its [reserve](own-flood-fails-a-request.md#the-same-method-and-actor) spent, one request must give way after half an hour. Of three timers, none did.
And a request that had used the reserve, and then slept for fifty minutes, failed the moment that it found no room.

## Cause

The half hour was counted from when a request got the reserve, and not from when it began to wait. A request lost the reserve once it had no task, and a timer that is put off has none. So the timers took it from each other at every try, and each began its half hour anew.

## Fix

The kernel notes when the request that has the reserve is put off (`kernel/src/admission/room.rs`). The half hour counts from then, and meanwhile the request keeps the reserve.

## Test

`kernel/quotas::timers_for_which_even_the_reserve_has_no_room_give_way_too` and `a_request_that_has_had_the_reserve_for_long_still_waits_half_an_hour_for_room`. Both failed before the fix.

## Cost

If that timer is cancelled, or a reply overtakes that timeout, nobody else gets the reserve for up to an hour. Format: the kernel's head, once a request has had the reserve.

## Independent check

The fix brought [a new bug](waking-request-keeps-the-reserve.md), which was reproduced and is fixed.
