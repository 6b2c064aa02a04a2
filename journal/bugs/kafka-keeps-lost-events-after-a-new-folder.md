# Kafka keeps a lost event if a recovery comes while a sink repeats its history

**Fixed.** An independent check of the sinks and clients found it. It takes a lost folder, and then a recovery.

- **The cause.** `begin` in `kafka/mod.rs` asks about the topic's last keys once, and does not save them.
- **The fix.** They are saved with the cursor, and shown to the feed before each batch until the sink has passed them (`kafka/ends.rs`).
- **The test.** `kafka_gets_the_retractions_of_a_recovery_that_comes_before_a_new_folder_has_caught_up`.
- **The cost.** While a new folder catches up, one request for each partition and batch.
