#!/usr/bin/python3
"""Five nodes of 256 MiB hold four sharing logs. Node 5 fails, and a spare of 72 MiB replaces it. The logs are cut to fit
the spare, although the other four disks have room.

RACE: the cuts must follow within 3 s of the moves. CONTROL=1 gives the spare 256 MiB.
"""
import re

from harness import *

LOG_NAMES = [LOG, "events-1", "events-2", "events-3"]


def sum_floor_offsets(cluster: Cluster) -> int:
    return sum(cluster.call("log", "status", name)[0]["floor_offset"] for name in LOG_NAMES)


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--set", "repair-delay=8s", "--set", "rebalance-delay=off", node_count=5,
                       log_settings=("snapshot-policy=position",)) as cluster:
        for name in LOG_NAMES[1:]:
            cluster.call("log", "create", name, "--set", "snapshot-policy=position")
        for name in LOG_NAMES:
            cluster.call("append", name, input_lines=generate_values(1_500, 10_000))
        cluster.run_command("add-node", "--rack", "rack-2")
        cluster.kill_nodes([6])
        if not IS_CONTROL:
            path = cluster.directory / "node-6" / "node.properties"
            path.write_text(re.sub(r"disk-capacity=.*", "disk-capacity=72MiB", path.read_text()))
        cluster.start_nodes([6])
        cluster.call("node", "wait-ready", 6)
        earlier_deleted_count = sum_floor_offsets(cluster)
        cluster.kill_nodes([5])
        wait_until(lambda: any(path.name != "0" for path in cluster.directory.glob("node-6/data/logs/*")), 60, "a move")
        cluster.call("node", "moves", "--wait", "--timeout", "60s")
        time.sleep(3)
        deleted_count = sum_floor_offsets(cluster) - earlier_deleted_count
        return deleted_count == 0, f"the repair deleted {deleted_count} records"


run_check(check_behavior)
