# Kafka kept lost events if the sink's folder was an old copy

**Fixed.** An independent check of the fixes to sinks found it. After a recovery, 12 of 12 lost events stayed.

- **The cause.** Only a new folder was compared with the topic's last records.
- **The fix.** Each process does that at its start.
- **The test.** `kafka_gets_a_recoverys_retractions_though_the_folder_is_an_old_copy`.
- **A folder that was lost again,** while the sink repeated its history, left early repeats as the last records. A recovery before the next sink had caught up then left lost events in the topic.
  Now each repeat has the header `crank-furthest`, with the cursor to which its partition had come. The test is `kafka_gets_a_recoverys_retractions_though_the_folder_is_lost_again_among_the_repeats`.
- **The cost.** About 50 bytes for each such repeat, and one more write of the folder for each batch of them.
