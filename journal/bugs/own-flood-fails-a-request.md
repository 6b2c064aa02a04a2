# A request failed midway for a flood by its own principal

Reproduction: `kernel/quotas::a_large_request_does_not_fail_midway_for_other_requests_of_its_principal`

Found by an independent check of [one-relay-exhausts-memory](one-relay-exhausts-memory.md).

## How it showed

1,400 requests were admitted while they were small, and then grew until the kernel was full. A request to another actor then failed as it grew. A flood of large results did the same to a request
whose result was as large, and which had written a row. In an open cluster those are different clients.

## Cause

Only a principal had a share that others could not take.

## Fix

A request's account also names the method and the actor that its client called (`kernel/src/admission/usage.rs`). A principal's calls of one method have an even share of the room, and so have its calls to one actor. A request
that is within either is not failed for what others hold. So no flood of another method can fail a trade, whatever its size, unless trades hold megabytes themselves. Kept results use the same accounts.

## Test

That test, which was expected to fail until now, and `keys::a_flood_of_large_results_does_not_fail_a_request_to_another_actor_with_one_as_large`, which failed without the fix.
`usage::tests` now also spreads its floods over methods and actors, under the same bound on the sum.

## Cost

Each message that starts a method, each task and each incident is 4 bytes longer. A running key has its account, and a page of keys has the new item `Large`, and an account in `Sent`.
A task that waits or resumes updates four hash tables instead of two, which was not measured.

## The same method and actor

A request still failed midway if the flood called the same method, and either the same actor or so many that an actor's share was too small. Two tests, in `quotas` and `keys`, were expected to fail.

Now a crank that finds no room is taken back and *put off*, if a timer, a sleep or a timeout began it (`kernel/src/admission/room.rs`). Those may come late, and hold up nobody. Results find room as keys expire.
Tasks could all wait for each other, so one request at a time may use a reserve of 64 MiB, until it ends or for an hour.

Both tests now pass, and the one in `keys` demands that the whole flood ends well too. `quotas::requests_that_must_all_grow_twice_before_any_can_end_all_end_well` checks the reserve, and that a timer which is put off
runs once and can be cancelled. The first two failed when nothing was put off, and the third without the reserve. [Two other tests were changed](../replaced-tests.md#cranks-that-are-put-off).

The cost: a crank that is put off runs again, in up to a tenth of the kernel's time, and later timers of its actor can overtake it. Format: the kernel's head names the request that has the reserve.

## What no fix can reach

A crank that a message from another vat began still fails if it finds no room, and so does one that an answer from outside began. Take N requests that are admitted while they are small. Later each has vat A call vat B, where a task
takes 1 MB, calls A back, and ends on the reply. If A makes all N calls before it is called back, every reply is behind all N calls in the one lane from A to B. So no task can end until all have begun. For a large N a kernel must do one of these:

- *Hold N MB.* Then memory has no bound.
- *Let a reply overtake a call.* That breaks the order of messages.
- *Hold the lane.* Then it stays held for ever, with the messages of every other principal in it. For a result it would be held until keys expire, which is twenty minutes.
- *Have admitted fewer.* Nothing says how far a request will grow, or on which kernel. Each may take 16 MiB or more, so a whole cluster could have about forty waiting requests and timers.
- *Fail some,* which are undone as usual. That is what it does, and only to requests whose principal, method and actor are all over their shares.

An answer from outside is as large as what its handler would keep, so to keep it waiting saves no room. And requests that are put off may hold the whole room and the reserve, and all need more.
Then one must give way or none ever ends, so the one that has the reserve fails after half an hour without room (`quotas::requests_for_which_even_the_reserve_has_no_room..`).

## Independent check

The argument above holds: with messages in order and memory bounded, some request of its example must fail. It also covers a request that is [stopped for its dead letters](letter-dropped-with-its-senders.md) at a message, which the README had left out.

The half hour of waiting did not hold ([put-off-timers-never-give-way](put-off-timers-never-give-way.md)), and a timeout that was put off after a vouch [lost its mark](put-off-timeout-forgets-doubt.md). Both are fixed.
By reading, a timer that is put off can still be cancelled, destroyed with its actor or passed to its home, and keeps the module that it was written for. Who has the reserve is in the checkpoint.
