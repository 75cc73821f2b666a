#!/usr/bin/python3
"""After a log was deleted and created again, an older Kafka connection gets the committed offset 0 in place of 500.

RACE: the connection must stay open. CONTROL=1 does not use it before the deletion.
"""
from kafka_harness import *


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster, contextlib.closing(create_kafka_reader(cluster)) as reader:
        if not IS_CONTROL:
            reader.committed([TopicPartition(LOG, 0)], 20)
        cluster.call("log", "delete", LOG)
        cluster.call("log", "create", LOG)
        cluster.append(generate_values(1_000))
        cluster.call("consumer", "register", LOG, "indexer", "--from", 500)
        partition = reader.committed([TopicPartition(LOG, 0)], 20)[0]
        return bool(partition.error) or partition.offset == 500, f"the checkpoint is 500; committed() got {partition}"


run_check(check_behavior)
