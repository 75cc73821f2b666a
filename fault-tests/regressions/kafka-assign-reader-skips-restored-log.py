#!/usr/bin/python3
"""A Kafka reader with assign must not continue at its old offset after a restore of all nodes has lost its records.

CONTROL=1 assigns the log again.
"""
from kafka_harness import *

POLICY_VIOLATION = 44


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster, contextlib.closing(create_kafka_reader(cluster)) as reader:
        cluster.run_command("stop")
        cluster.create_backup([1])
        cluster.run_command("start")
        cluster.append(generate_values(100))
        reader.assign([TopicPartition(LOG, 0, 0)])
        require(len(reader.consume(100, 30)) == 100, "expected 100 records of the first log")
        reader.pause(reader.assignment())
        time.sleep(1)
        cluster.run_command("stop")
        cluster.restore_backup([1])
        cluster.run_command("start")
        cluster.append(generate_values(300))
        reader.resume(reader.assignment())
        if IS_CONTROL:
            reader.assign([TopicPartition(LOG, 0, 0)])
        message = reader.poll(60)
        require(message is not None, "no record and no error within 60 s")
        outcome = f"the first offset after the restore was {message.offset()}; error: {message.error()}"
        new_offset = cluster.call("log", "status", LOG)[0]["lost_ranges"][0]["to_offset"]
        if IS_CONTROL:
            return not message.error() and message.offset() == new_offset, outcome
        if not message.error() or message.error().code() != POLICY_VIOLATION:
            return False, outcome
        new_offset += 200
        with contextlib.closing(create_kafka_reader(cluster)) as successor:
            successor.assign([TopicPartition(LOG, 0, new_offset)])
            record = successor.poll(60)
            return record is not None and not record.error() and record.offset() == new_offset, (
                f"the reader got {message.error()}; above the lost range, a new one got offset "
                f"{record and record.offset()} with error {record and record.error()}")


run_check(check_behavior)
