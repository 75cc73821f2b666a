#!/usr/bin/python3
"""After a rewind, a second Kafka reader with assign reads the committed offset. The replaced reader then reconnects, and
its commit passes records that nobody has read since the rewind.

RACE: the commit must not time out. CONTROL=1 omits the second reader.
"""
from kafka_harness import *


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster, contextlib.closing(create_kafka_reader(cluster)) as reader:
        cluster.append(generate_values(1_000))
        cluster.call("consumer", "register", LOG, "indexer", "--from", 500)
        reader.assign([TopicPartition(LOG, 0)])
        offsets = [message.offset() for message in reader.consume(500, 30) if not message.error()]
        require(offsets == list(range(500, 1_000)), f"expected offsets 500 to 999, got {len(offsets)} records")
        cluster.call("consumer", "rewind", LOG, "indexer", 0)
        if not IS_CONTROL:
            with contextlib.closing(create_kafka_reader(cluster)) as successor:
                require(successor.committed([TopicPartition(LOG, 0)], 30)[0].offset == 0, "expected the offset 0")
        cluster.run_command("stop")
        cluster.run_command("start")
        with contextlib.suppress(KafkaException):
            reader.commit(asynchronous=False)
        checkpoint_offset = cluster.get_checkpoint()
        return checkpoint_offset == 0, f"the checkpoint is {checkpoint_offset} after a rewind to 0"


run_check(check_behavior)
