#!/usr/bin/python3
"""librdkafka changes its assignment while its OffsetFetch waits for a log without a majority. It must report no error of
the broker, and read the log from its first record once that returns.

CONTROL=1 keeps the assignment.
"""
from confluent_kafka import Consumer, TopicPartition

from harness import *


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--set", "leader-balance-interval=off", node_count=3) as cluster:
        cluster.call("log", "create", "clicks")
        cluster.append(["first"])
        coordinator_id = cluster.call("log", "status", "tidemark.metadata")[0]["leader_id"]
        other_ids = [node_id for node_id in cluster.get_nodes() if node_id != coordinator_id]
        consumer = Consumer({"bootstrap.servers": cluster.get_nodes()[coordinator_id]["kafka_address"], "log_level": 0,
                             "group.id": "indexer", "enable.auto.commit": False})
        consumer.committed([TopicPartition(LOG, 0), TopicPartition("clicks", 0)], 30)
        error_codes, values = [], []

        def poll_consumer(timeout_s: float) -> bool:
            message = consumer.poll(timeout_s)
            if message is not None and message.error() is None:
                values.append(message.value())
            # Negative codes are those of the client itself, such as a lost connection.
            elif message is not None and message.error().code() > 0:
                error_codes.append(message.error().code())
            return bool(values or error_codes)

        cluster.kill_nodes(other_ids)
        consumer.incremental_assign([TopicPartition(LOG, 0)])
        poll_consumer(0.5)
        if not IS_CONTROL:
            consumer.incremental_assign([TopicPartition("clicks", 0)])
        # A node answers after waiting 3 s for a majority.
        poll_consumer(5)
        cluster.start_nodes(other_ids)
        wait_until(lambda: cluster.try_call("append", LOG, input_lines=["second"])[0] == 0, 90, "an append")
        deadline = time.monotonic() + 90
        while not poll_consumer(0.1) and time.monotonic() < deadline:
            pass
        consumer.close()
        return values == [b"first"] and not error_codes, f"values: {values}; errors: {error_codes}"


run_check(check_behavior)
