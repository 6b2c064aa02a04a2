# After a vouch for two kernels, a third made one request's step twice

Reproduction: `double-vouch-repeats-work.py`. An independent check of the promises found it, with real nodes.

## How it showed

A request waited on kernel B. In batches that A and B both lost, B called A, and A called the healthy kernel W. Then A sent W more than W keeps. After the vouch the request went on,
W made its step again, and the client got 200. The only incident said `this goes on`, and spoke of the outside alone.

## Cause

B looked only for its own frames, which A had lost. A searched W's history only for requests that had work on A. What remained was that A gave up B's frames up to the number that its lost batches
had taken in. But B made the frame anew, under another number. The same rule [gave up new messages](double-vouch-stalls-new-work.md) that had the old numbers.

## Fix

Where a peer has lost batches too, A goes by request and not by number.

- Each tally names the requests that may come again (`kernel/src/recovery/evidence.rs`): those in the peer's unacknowledged messages to any kernel, those that its own lost batches may have moved, and those that it has gone on with or sent again for earlier reopenings.
- A adds these to the suspects of its search. It keeps those of which a peer has a trace, and its own that were passed on.
- It gives up a message of such a request if that was unacknowledged, or comes from a kernel that has been reopened (`kernel/src/recovery/write_off.rs`). So it does with a reply that lost batches may have had. An operator's repair passes.

To give up every request in doubt as B passes it on was weighed, and not built. It would stall requests that no lost batch had touched, and miss a reply that B makes anew for a task on A.

## Test

`kernel/lost_together` has a touched and an untouched request side by side, a reply that is made anew, more requests than one tally holds, a sender that loses its batches just after its tally,
a call that a healthy fourth kernel sends again, and a repair. All were seen to fail without the fix.
The reproduction then made the step once, and the request ended as stalled, with an incident on A and on B.

## Cost

The record of eras has three more fields, a reopened kernel's question has one, and its answer has up to 6,000 requests of 8 bytes, with a further question for each such page. Format 5 and protocol 6 were unreleased, and keep their numbers.
Each vouch leaves 8 bytes for good for each request that was under way. A reopening after a large loss searches for more suspects, and may search where it did not.
After a large loss at two kernels, each message from a reopened kernel is looked up in a set, for good.

Nothing says how far the lost batches had taken a request. So all its later messages from a reopened kernel are given up and listed, also those of its timers, and those that a repair sends in turn.
If the search fails, so are those of all the requests that were named. That is the known issue [waiting-task-written-off](waiting-task-written-off.md).

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held in every variation that was tried.
