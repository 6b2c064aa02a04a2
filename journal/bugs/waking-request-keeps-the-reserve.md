# A request that keeps waking never gives the reserve up

Reproduction: `kernel/quotas::a_timer_gives_way_though_its_request_wakes_every_ten_minutes`, which is expected to fail

## How it showed

A kernel's room and its [reserve](own-flood-fails-a-request.md#the-same-method-and-actor) were spent. One request had a timer that found no room, and a task that woke every ten minutes. The timer should have failed
after half an hour. After two hours it still waited. While that lasts, no other request gets the reserve. Nothing is lost, and no answer is wrong.

## Cause

Since [put-off-timers-never-give-way](put-off-timers-never-give-way.md), the half hour counts from when the request is put off. Any timer or sleep of that request that does run ends the wait, and begins the hour of its favour anew.

## Still open

No fix was written. Only the crank that was put off should end the wait, so the head must name its task or timer, which changes a stored format. To let nothing end the wait needs no such change, but brings back the
request that fails the moment it finds no room.
