"""The harness, for scripts that need python3-confluent-kafka. Exits with 2 if that package is missing."""
from harness import *

try:
    from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
except ImportError as error:
    print(f"setup failed: {error!r}")
    sys.exit(2)


def create_kafka_reader(cluster: Cluster) -> Consumer:
    return Consumer({"bootstrap.servers": cluster.get_nodes()[1]["kafka_address"], "log_level": 0, "group.id": "indexer",
                     "enable.auto.commit": False, "auto.offset.reset": "error"})
