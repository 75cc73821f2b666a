#!/usr/bin/python3
"""After a restore of all nodes to an older backup, a read replica is restored from a newer one. Terms repeat after the
first restore, so the replica keeps its entries and returns discarded records at the offsets of acknowledged ones.

RACE: both histories must elect their leader in the same term. CONTROL=1 restores the replica from the older backup.
"""
from harness import *

NODE_IDS, REPLICA_ID = [1, 2, 3, 4, 5, 6], 6


def append_after_start(cluster: Cluster, values: list[str]) -> None:
    cluster.run_command("start")
    time.sleep(3)
    for value in values:
        cluster.append([value])
    cluster.call("read", LOG, "--from", 0, "--node", REPLICA_ID)


def check_behavior() -> tuple[bool, str]:
    expected = ["common", "current-1", "current-2", "current-3"]
    with start_cluster(node_count=6) as cluster:
        cluster.move_log([1, 2, 3, 4, 5])
        cluster.call("log", "add-read-replica", LOG, "--node", REPLICA_ID)
        append_after_start(cluster, expected[:1])
        cluster.run_command("stop")
        cluster.create_backup(NODE_IDS, "older")
        append_after_start(cluster, [f"discard-{index}" for index in range(1, 6)])
        cluster.run_command("stop")
        cluster.create_backup([REPLICA_ID], "newer")
        cluster.restore_backup(NODE_IDS, "older")
        append_after_start(cluster, expected[1:])

        cluster.restore_backup([REPLICA_ID], "older" if IS_CONTROL else "newer")
        cluster.start_nodes([REPLICA_ID])
        cluster.try_call("node", "wait-ready", REPLICA_ID, "--timeout", "10s")
        actual = [row["value"] for row in cluster.call("read", LOG, "--from", 0, "--node", REPLICA_ID)]
        return actual == expected, f"acknowledged {expected}; node {REPLICA_ID} returns {actual}"


run_check(check_behavior)
