# Waiting tasks and timers had no quota

Reproduction: `one-relay-exhausts-memory`

Found by the review of `72f2b53`.

## How it showed

One request of 400 KB asked for 100,000 nested tasks, of which the first 1,500 took 2 GB on every replica. It went on after a restart.

## Cause

Only queued messages were counted. Nothing bounded waiting tasks, timers or stalled tasks, and nothing said whose they were.

## Fix

Every message names its *origin*: the principal and the request that set it off, through any number of calls, timers and kernels. Each kernel counts bytes against those (`kernel/src/admission/usage.rs`).

- A principal that holds more than is left free is refused new requests that would leave work behind. Those are refused at the door, with their keys unspent.
- A crank fails if it would add to a request that already holds too much. That ends the relay as `failed`. Undos have more room, and the escrow's one-way messages and timers never fail for this.

A limit for each principal alone was rejected, since a cluster without tokens has only one, and the relay would fail others' trades midway. Fixed limits alone were rejected too,
since many requests can be admitted while they are small and then grow. So the limits shrink as the kernel fills.

## Test

In `quotas`: `a_request_whose_tasks_take_too_much_fails_cleanly_and_its_neighbour_goes_on`, `a_request_that_sets_timers_without_end_is_stopped` and
`a_principal_that_holds_too_much_is_refused_until_some_has_ended_and_no_other_is`. All three failed with the limits taken out. `usage::tests` checks the bound on the sum. With forty relays at once, a node peaked at 990 MB, and all their tasks ended.

## Cost

Each message that starts a method, each task and each incident is 9 bytes longer. A task that waits or resumes updates two hash tables, which was not measured. One request can no longer keep more than
its share waiting, so a job that fans out very widely must go in steps. The limits are for each kernel, and cannot be set: a node that runs many kernels can hold about 1 GiB for each.

## Independent check

A Tidewater trade failed on a firm's kernel that 1,400 growing requests of the same principal had filled, as anybody can on a cluster without tokens. Requests that hold up to
64 KiB now have 192 MiB of room that larger ones cannot take (`quotas::a_trade_settles_on_a_kernel_that_other_requests_of_its_principal_have_filled`, which failed first).

Savina's Fibonacci of 25 ran on 1, 16 and 64 kernels. The counts were read: each changes only as its table does, and the kernel's tests compare them with a restored kernel's, after
reopenings too. A flood of one-way messages is not counted here, but [has a bound of its own, with a gap](messages-under-way-have-no-bound.md).

A request could still fail midway for other requests of its own principal: see [own-flood-fails-a-request](own-flood-fails-a-request.md).
