# Kafka kept revoked events if the sink's folder was lost

**Found by** a reading of the code.

**How it showed.** A sink that began anew was never told of lost batches.

**Cause.** The feed retracts those only to a cursor that has passed them, and the folder had the only one.

**Fix.** Before it begins, the sink shows the feed the key of each partition's last record, and sends that partition the retractions that are due. This does not help if the sink may not read the topic, if that record is another program's or a repeat, or if a further recovery comes while it repeats old events.

**Test.** `cli/tests/cluster/sinks/setbacks.rs`, `kafka_gets_a_recoverys_retractions_though_the_folder_is_lost`.

**Cost.** One read of each partition at the first start.
