# A sink that repeated its history took back all events since a recovery

**Fixed.** An independent check of the clients and sinks found it. A consumer that followed the manual lost 20 of 20 later events, after the sink's folder was put back from a copy, or was lost and the sink killed as it caught up.

- **The cause.** A feed sends `retracted:*` to any cursor from just before a recovery, even if that was read afterwards. Its key came from the cursor, so a repeat was new to the consumer, while the events that followed it were not.
- **The fix.** The key names the recovery, the kernel and the batch. And a folder notes the cluster's stamp when it begins, and sends no retraction of its own for an earlier recovery.
- **The test.** `a_repeated_history_takes_nothing_back_from_kafka`.
