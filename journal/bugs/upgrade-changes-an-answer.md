# After a restart on another build of the same format, a confirmed charge became `failed`, and all replicas served

Reproduction: `upgrade-changes-an-answer`

## Cause

The log held inputs and no hashes. A restart ran the batches since the last checkpoint again, and the replicas compared the results only with each other. Only a number that
was raised by hand told two builds apart.

## Fix

Replicas [remember what they have voted for](../restarts-and-builds.md), and with which build. A clean stop takes a checkpoint.

## Tests

`builds.rs` among the node's tests and among the cluster's.

## Cost

About 60 bytes in each write to the log, and one more write when a kernel falls quiet. No answer waits for another sync.
