# Kafka keeps a lost event if a recovery comes while a sink repeats its history

**Open.** An independent check of the sinks and clients found it. It takes a lost folder, and then a recovery.

- **The cause.** `begin` in `kafka/mod.rs` asks about the topic's last keys once, and does not save them.
