# A sink that repeated its history took back all events since a recovery

**Fixed.** An independent check of the clients and sinks found it. A consumer that followed the manual lost 20 of 20 later events, after the sink's folder was put back from a copy, or was lost and the sink killed as it caught up.

- **The cause.** A feed sends `retracted:*` to any cursor from just before a recovery, even if that was read afterwards. Its key came from the cursor, so a repeat was new to the consumer, while the events that followed it were not.
- **The fix.** The key names the recovery, the kernel and the batch. And a folder notes the cluster's stamp when it begins, and sends no retraction of its own for an earlier recovery.
- **The test.** `a_repeated_history_takes_nothing_back_from_kafka`.

## That fix lost retractions

Another independent check found that the note of the stamp was wrong in two ways.

- It took stamps to grow, and they are random. A sink that was first started after a recovery dropped half of all later `retracted:*`, and the topic kept the lost events. The other way round, a late one was let through.
- Only a new folder had the note. One that was put back from a copy sent a late retraction, if the sink had been down during the loss.

The note is gone. Each process now reads the topic's furthest record, and drops a retraction only if that record is from after its recovery: it has another stamp and no earlier time (`kafka/topic_end.rs`). So this too needs the right to read the topic.
The test above now puts back a folder from before the recovery, and `only_a_retraction_from_before_the_topics_end_is_too_late_whatever_its_stamp` has the rule.
