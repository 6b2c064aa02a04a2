# A request failed midway for a flood by its own principal

Reproduction: `kernel/quotas::a_large_request_does_not_fail_midway_for_other_requests_of_its_principal`

## How it showed

1,400 requests were admitted while they were small, and then grew until the kernel was full. A request to another actor then failed as it grew. A flood of large results did the same to a request
whose result was as large, and which had written a row. In an open cluster those are different clients.

## Cause

Only a principal had a share that others could not take.

## Fix

A request's account also names the method and the actor that its client called (`kernel/src/usage.rs`). A principal's calls of one method have an even share of the room, and so have its calls to one actor. A request
that is within either is not failed for what others hold. So no flood of another method can fail a trade, whatever its size, unless trades hold megabytes themselves. Kept results use the same accounts.

## Test

That test, which was expected to fail until now, and `keys::a_flood_of_large_results_does_not_fail_a_request_to_another_actor_with_one_as_large`, which failed without the fix.
`usage::tests` now also spreads its floods over methods and actors, under the same bound on the sum.

## Cost

Each message that starts a method, each task and each incident is 4 bytes longer. A running key has its account, and a page of keys has the new item `Large`, and an account in `Sent`.
A task that waits or resumes updates four hash tables instead of two, which was not measured.

## Still open

A request still fails midway if the flood calls the same method, and either the same actor or so many that an actor's share is too small. Two tests, in `quotas` and `keys`, are expected to fail.
Two ways to end that were reasoned about, and not built:

- *Reserve room at admission.* Nothing says how far a request will grow. The most that it may take is 16 MiB or more, and 1 MiB for its result, so a kernel could admit about forty at a time.
- *Make the crank wait for room.* Its message must keep its place in its lane, so the lane waits too, with other principals' messages in it. Those may be the ones that would free the room. Requests that must all grow
  before any can end would then wait for ever, with their holds open, where they now fail and are undone.

So with bounded memory, and more than a few requests at a time, one of several that are alike must fail or hang.
