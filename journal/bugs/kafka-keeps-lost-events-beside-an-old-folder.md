# Kafka kept lost events if the sink's folder was an old copy

**Fixed in part.** An independent check of the fixes to sinks found it. After a recovery, 12 of 12 lost events stayed.

- **The cause.** Only a new folder was compared with the topic's last records.
- **The fix.** Each process does that at its start.
- **The test.** `kafka_gets_a_recoverys_retractions_though_the_folder_is_an_old_copy`.
- **What is left,** with no test. If a folder is lost again while the sink repeats its history, the last records are early repeats. A recovery before the next sink has caught up then leaves lost events in the topic. Each repeat would have to carry the highest cursor.
