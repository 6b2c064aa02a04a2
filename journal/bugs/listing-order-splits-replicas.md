# After a vouch, a replica that had restarted listed incidents in another order

Reproduction: none with real nodes. The test below shows it. An independent check of [waiting-task-written-off](waiting-task-written-off.md) found it.

## How it showed

Two kernels lost batches, while messages of many vats waited in an outbox of one of them. That kernel listed them as it was reopened. A copy that had been restored from a checkpoint gave the incidents
other numbers, and so came to another hash. Such a replica would halt, or its group would find no majority, and the history would not replay.

## Cause

A queue gave its messages in the order of its table of lanes. That depends on which places were free when each lane was opened, and a restore numbers them anew.

## Fix

A queue gives its messages by lane (`kernel/src/queue.rs`), so no caller can see the table's order there. The kernel's other tables without an order were read for the same mistake.
Their callers sort, add up or only check.

## Test

`kernel/lost_traces::every_replica_lists_the_messages_of_an_outbox_in_the_same_order`. It was seen to fail without the fix. No further check has tried to break the fix.

## Cost

The lanes are sorted whenever all waiting messages are read: at a restore, after a vouch, and when a large backlog begins to be counted. No format or message has changed, but the state after such a reopening has.
