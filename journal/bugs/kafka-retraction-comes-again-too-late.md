# A sink that repeated its history took back all events since a recovery

**Fixed.** An independent check of the clients and sinks found it. A consumer that followed the manual lost 20 of 20 later events, after the sink's folder was put back from a copy, or was lost and the sink killed as it caught up.

- **The cause.** A feed sends `retracted:*` to any cursor from just before a recovery, even if that was read afterwards. Its key came from the cursor, so a repeat was new to the consumer, while the events that followed it were not.
- **The fix.** The key names the recovery, the kernel and the batch. And a folder notes the cluster's stamp when it begins, and sends no retraction of its own for an earlier recovery.
- **The test.** `a_repeated_history_takes_nothing_back_from_kafka`.

## That fix lost retractions

Another independent check found that the note of the stamp was wrong in two ways.

- It took stamps to grow, and they are random. A sink that was first started after a recovery dropped half of all later `retracted:*`, and the topic kept the lost events. The other way round, a late one was let through.
- Only a new folder had the note. One that was put back from a copy sent a late retraction, if the sink had been down during the loss.

The note is gone. Each process now reads the topic's furthest record, and drops a retraction only if that record is from after its recovery: it has another stamp and no earlier time. So this too needs the right to read the topic.
The test above now puts back a folder from before the recovery.

## And that one lost events

A third independent check had two recoveries, a lost folder and a kill. The consumer lacked 20 of 20 events from between the recoveries.

- **The cause.** A partition's end was forgotten once it had its retraction. The repeats then had no `crank-furthest`, the next process took an early one for the end, and the first recovery's retraction went through.
  Two types kept the same fact, one for each partition and one for the topic, and each had its own rules for forgetting it.
- **The rule.** A partition gets a recovery's retractions after all its lost events, and before any event from after that recovery (`kafka/writer.rs`).
- **The fix.** One type has each partition's end (`kafka/ends.rs`). A lost end moves back to its retraction's cursor, and is forgotten only when the sink has come as far.
  What the topic says replaces what the folder does. A sink asks the feed about the ends before it sends anything, and leaves out of a saved batch what a recovery has lost since.
- **The test.** `a_consumer_ends_with_the_events_that_stand_whatever_befalls_the_sink` runs the writer between models of a feed and a topic (`kafka/model.rs`).
  It has 3,000 random series of events, recoveries, kills at any write, and lost and old folders. It fails at seed 17 if a retracted end is forgotten.
- **The cost.** A start, and a reconnection among repeats, ask the feed once more, and once for each partition that is ahead. A saved batch waits for that. A partition may get a retraction's record several times.
- **What it needs.** The sink must be able to read the topic, and be its only writer.

## A lost folder and `--after`

The manual said to start without `--after`. A sink that had begun with it then appended the events that it had skipped, behind their emitters' later ones.
The manual now says to give the first `--after` again, as a third of the model's series do. The sink cannot check that, since only the folder had it.
