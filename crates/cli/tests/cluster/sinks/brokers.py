"""Three of librdkafka's mock brokers, with the topic `trades` in four partitions.

It prints their addresses. Then it takes one order a line, and answers each with an empty line:
`down`, `up`, `move`, which gives every partition another leader, or `disorder`, which has the next
records refused as out of sequence.
"""

import sys
from ctypes import CDLL, c_char_p, c_size_t, c_void_p

BROKERS = 3
PARTITIONS = 4
TOPIC = b"trades"
PRODUCE = 0
OUT_OF_ORDER_SEQUENCE_NUMBER = 45


def main() -> None:
    """Serves until its input ends."""
    kafka = CDLL("librdkafka.so.1")
    kafka.rd_kafka_new.restype = c_void_p
    kafka.rd_kafka_mock_cluster_new.restype = c_void_p
    kafka.rd_kafka_mock_cluster_bootstraps.restype = c_char_p
    client = c_void_p(kafka.rd_kafka_new(0, None, None, 0))
    cluster = c_void_p(kafka.rd_kafka_mock_cluster_new(client, BROKERS))
    kafka.rd_kafka_mock_topic_create(cluster, TOPIC, PARTITIONS, BROKERS)
    print(kafka.rd_kafka_mock_cluster_bootstraps(cluster).decode(), flush=True)
    for turn, line in enumerate(sys.stdin):
        order = line.strip()
        if order == "move":
            for partition in range(PARTITIONS):
                leader = (partition + turn) % BROKERS + 1
                kafka.rd_kafka_mock_partition_set_leader(cluster, TOPIC, partition, leader)
        elif order == "disorder":
            error = OUT_OF_ORDER_SEQUENCE_NUMBER
            kafka.rd_kafka_mock_push_request_errors(cluster, PRODUCE, c_size_t(1), error)
        else:
            for broker in range(1, BROKERS + 1):
                getattr(kafka, f"rd_kafka_mock_broker_set_{order}")(cluster, broker)
        print(flush=True)


main()
