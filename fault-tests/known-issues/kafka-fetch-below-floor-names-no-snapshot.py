#!/usr/bin/python3
"""The error of a Kafka fetch below the floor does not name the snapshot that covers the missing records.

CONTROL=1 reads with the command line.
"""
import re

from kafka_harness import *


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster, contextlib.closing(create_kafka_reader(cluster)) as reader:
        cluster.append(generate_values(100))
        token = cluster.call("read", LOG)[-1]["position_token"]
        require(call_http("POST", f"/snapshots?offset=50&position_token={token}", b"state")[0] < 300, "the snapshot was refused")
        snapshot_id = cluster.call("snapshot", "list", LOG)[0]["snapshot_id"]
        require(cluster.call("retention", "trim", LOG)[0]["floor_offset"] == 50, "expected the floor 50")
        if IS_CONTROL:
            error = cluster.try_call("read", LOG, "--from", 0)[1]
        else:
            reader.assign([TopicPartition(LOG, 0, 0)])
            error = reader.poll(30).error()
        require(error, "the read below the floor did not fail")
        return re.search(rf"snapshot\W+{snapshot_id}\b", str(error)) is not None, f"snapshot {snapshot_id}; error: {error}"


run_check(check_behavior)
