# A sink to Kafka exited in an outage

**Found by** an independent check of the clients.

**How it showed.** It exited after a timeout, a record out of sequence, or a topic with no leader yet.

**Cause.** Every error of librdkafka was taken to last.

**Fix.** Only those about rights, sizes and settings last. After any other it makes a new producer, and sends its spool again.

**Test.** `cli/tests/cluster/sinks/setbacks.rs`, `a_sink_to_kafka_outlasts_an_outage_of_both_sides_and_a_spent_producer`.
