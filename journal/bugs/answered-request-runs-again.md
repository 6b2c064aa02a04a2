# After a vouch, a request that its client had seen end took effect otherwise, with no incident

Reproduction: none with real nodes. The tests below show it. An independent check of [waiting-task-written-off](waiting-task-written-off.md) found it.

## How it showed

Lost batches ended a request on its own kernel, and its client got the answer 101. After the vouch the request went on from where the surviving batches had left it, and ended with 1. Nothing was listed. In the same
way a client could be told "rejected" of a trade that then settles. Until the write-off went by request, it would have stalled.

Two siblings are older. A message that a peer delivered again called the outside a second time, unlisted. So did a message whose two ends had both lost it.

## Cause

The write-off asks the peers what lost batches did. But an answer to a client leaves no trace on a peer, just as a call to the outside leaves none. And only the reopened kernel's own waiting work was in doubt.

## Fix

Each of these goes on, and is listed once with the words `this goes on` (`kernel/src/recovery/doubt.rs`):

- A request that lost batches may have answered, as it ends with effects, is undone, or is forwarded.
- A message that its peer had sent before the tally, if it calls the outside.
- A request in doubt that is passed on to another kernel, if a peer has been reopened too.

The search for what is in doubt also took a task on another kernel for one here with the same number. It now compares their vats. That was found by reading.

## Test

`kernel/lost_traces` has a test for each of the three, and one for what must not be listed. All four were seen to fail without the fix.
[Five tests were changed](../replaced-tests.md#requests-that-lost-batches-may-have-answered).

## What no fix can reach

In one past lost batches answered a request, and in another they never touched it, or nothing was lost at all. Every surviving byte can be the same, so no kernel can list the first and spare the others. It lists them all,
and each ends as usual.

At first a reopening that found no gap listed none of them. An independent check judged that to be [a bug, which is fixed](answered-without-a-gap.md).

## Cost

A vouch lists most requests that were ready to run, or whose replies were on their way. An operator compares and discards them. The record of eras has one more map, and a doubt has one more flag.
A message and an answer each cost a look at a map that is usually empty.

## Independent check

The change was read, and nothing was found. Two parts had no test, and now have one in `kernel/lost_traces`, each seen to fail with its line taken out:
`a_message_in_an_outbox_is_listed_if_both_of_its_ends_may_have_lost_it` and `a_task_is_not_doubted_for_a_call_from_another_kernels_task_of_the_same_number`.
