# A log that nobody read stopped the cluster

## How it showed

A node's standard error was a full pipe, as when a log collector hangs. As soon as it had a line to log, it stopped serving, while its
`/healthz` stayed 200. With one other node of three restarting, no call was answered until the pipe was read.

## Cause

Every thread wrote its own lines, so the node's thread blocked in `write`. So did the panic hook, and the error with which a process ends.

## Fix

All three go to a queue of 1 MiB, which one thread writes (`server/src/stderr.rs`). Lines that do not fit are dropped, and a warning gives their number once the log is read again.
A process that ends waits up to 2 s for the queue.

`tracing-appender` has such a queue, but it is flushed only by dropping a guard, and a node also ends by `exit`, `abort` and `exec` on other threads.

## Test

`a_node_whose_log_nobody_reads_starts_serves_survives_a_panic_and_stops` in `cli/tests/cluster/unread_logs.rs`. Without the fix the node never serves.
`bench/run small-log-unread` measures it under load.

## Cost

`kill -9` loses the lines that are still queued.
