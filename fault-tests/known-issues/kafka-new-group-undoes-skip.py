#!/usr/bin/python3
"""'consumer checkpoint' does not fence the member of a new Kafka group that has committed only offset 0. Its next commit
moves the checkpoint back.

RACE: that commit must not time out. CONTROL=1 lets the member commit offset 1.
"""
from kafka_harness import *


def check_behavior() -> tuple[bool, str]:
    offsets = [TopicPartition(LOG, 0, 1 if IS_CONTROL else 0)]
    with start_cluster() as cluster, contextlib.closing(create_kafka_reader(cluster)) as member:
        cluster.append(generate_values(1_000))
        member.subscribe([LOG])
        require(member.poll(30).offset() == 0, "the member did not read offset 0")
        member.commit(offsets=offsets, asynchronous=False)
        cluster.call("consumer", "checkpoint", LOG, "indexer", 500)
        time.sleep(8)  # More than two heartbeat intervals.
        with contextlib.suppress(KafkaException):
            member.commit(offsets=offsets, asynchronous=False)
        checkpoint_offset = cluster.get_checkpoint()
        return checkpoint_offset == 500, f"the checkpoint is {checkpoint_offset} after a move to 500"


run_check(check_behavior)
