# Calls that still run

**The problem.** A call that waited for longer than ten seconds was answered 504 `unknown`, though its leader knew that it was saved. The client had no id to cancel it by,
paused for up to four seconds before each repeat, and gave up after thirty. An instruction that waits for an hour is now ordinary.

Only the chosen forms were built, and none is on the path of a call that ends within a second.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does the door learn that it is saved? | The leader says so at a tick, once the call has run for a second or a quarter of its wait | For every call: one more response a settlement. By a read at the deadline: the leader may be gone by then |
| How does a client go on? | It sends the same key again, which the leader joins to the running request | Polling by id: late by half its interval. A long poll would be a second kind of waiter |
| When? | At once, unless the 202 came within two seconds. A full door ends calls early, so that counts as overload | Always at once: callers that wait for a dead kernel would spin |
| Does the default timeout end the wait? | No: each 202 renews it. A timeout that the caller sets does | Renewing every timeout would leave callers with no deadline |
| How is a call named if that timeout is under ten seconds? | The client asks the node to wait for four fifths of it, by `Prefer: wait` or `wait_ms` | A look-up afterwards overruns the deadline |

`tidewater load` does not shorten its waits. It has no use for ids, and a leader admits by a call's wait, so its figures would have changed.

## What it costs

A program that takes any 2xx for a result is now misled where it used to get an error, and so is the Rust client of c45a34cd. The changelog has the step.
A call that is stuck behind a dead kernel no longer counts as `unknown` in a node's metrics, since nothing there tells it from one that waits on purpose.
It counts as `ok`, and is not timed. Other alerts catch a kernel without a leader, but none was left for one that has a leader and takes no messages. `CrankStreamStuck` now does.

## Wrong at first

Chaos sends a third of its trades only once. A thin trade that got only a 202 could then be lost and seem rejected, so the recorder now sees each such call to its end.

The TypeScript client gave each waiting call one of its 128 connections, so 3,000 of them kept others from being sent. They now share batches, which have their own connections.

## A slow recovery that it brought out

The story `work_is_as_usual_two_seconds_after_a_stall` failed after this change, whose messages shifted its timings. Over `SURGE_SEED` 0 to 15, the last slow call after a stall of all nodes ends:

| | Seconds after the stall | Seeds that fail |
|---|---|---|
| Without the leader's word | 1.1 to 1.9 | None |
| With it | 1.1 to 1.8, and once 2.2 | 0, which is the test's own |
| And a leader that has lately refused for load waits three times as long to hand back its lead | Median 1.2 against 1.7, but once 3.0 | 5 and 9, so it was taken out again |

[The cause was older](after-a-surge.md#a-burst-that-outlasts-its-clients).
