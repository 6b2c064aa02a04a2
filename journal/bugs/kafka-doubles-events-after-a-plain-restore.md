# After a restore from an export, a sink with a new folder doubled Kafka's events

**Fixed.** An independent check of the clients and sinks found it. The surviving events came again under new keys, and the lost ones stayed.

- **The cause.** The sink took `cursor_expired` for a partition's last record to mean that this was old.
- **The fix.** It asks for that record's time too. If the feed has that, the topic is of another history, and the sink exits, as one with its folder does.
- **The test.** `a_new_folder_refuses_a_topic_with_events_that_a_restore_has_lost`.
