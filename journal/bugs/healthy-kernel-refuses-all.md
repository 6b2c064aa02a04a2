# Calls that waited for a dead kernel made a healthy one refuse unrelated trades

Reproduction: `healthy-kernel-refuses-all`

Found by the review of `72f2b53`.

## How it showed

One kernel was down, and 2,000 trades a second needed it. Within twenty seconds a healthy kernel's leader refused 80 to 95% of the trades that stayed within that kernel.

## Cause

A call kept its place at the door until it ended or timed out, and its client then repeated it. The kernel admits 65,536 requests that wait for another, and the door of one
node thread had 20,000 places. A larger door would only have moved the limit, since there can be any number of repeats.

## Fix

A full door gives the place of its oldest lingering call to the newcomer (`node/src/door.rs`). That call ends as `unknown`, as it would have at its deadline, and runs on.
A call lingers once it has gone unanswered for an election timeout. The leader also tells the door at once when a call repeats one that was saved in an earlier batch (`replica/leader/intake.rs`),
or repeats could fill the door for an election timeout each. Commands keep their places, since their deadline is a promise.

That alone failed: the repeats now reached the leader, which logged each and had too much waiting. So a repeat of a request that is known to be running waits with it, and is not logged.
The Rust client pauses after a `timeout` as it does after a 429.

## Test

The story `outages::calls_that_wait_for_a_dead_kernel_leave_room_at_the_door_and_so_do_their_repeats`. It failed without the fix.

## Cost

At a full door a slow call gets its 504 early. A repeat costs one more message from the leader: `Saved` can now come before `Finished`, which changes the protocol's meaning but not its encoding.
For some seconds after a repeat, a leader hashes each call. A door still refuses while all of its calls are new ones of less than an election timeout's age.

## Independent check

By reading, a call that makes room is `refused` only if no try with a date was ever left unanswered, and `unknown` otherwise. A repeat waits only with a request whose
bytes are all the same, and that this leader has itself released as saved. A new leader knows of none, and logs the repeat. No fault was found, and no new case was run.
