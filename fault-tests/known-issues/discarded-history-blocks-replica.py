#!/usr/bin/python3
"""A node that is restored from a discarded history, in which a log had left it, never starts that replica.

CONTROL=1 omits the move.
"""
from harness import *

NODE_IDS = [1, 2, 3, 4, 5, 6]


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--set", "rebalance-delay=off", node_count=6) as cluster:
        cluster.call("log", "move", LOG, "--node", "1,2,3,4,5")
        cluster.run_command("stop")
        cluster.create_backup(NODE_IDS, "older")
        cluster.run_command("start")
        if not IS_CONTROL:
            cluster.call("log", "move", LOG, "--node", "1,2,4,5,6")
            wait_until(lambda: any((cluster.directory / "node-3" / "data" / "logs").glob("*.removed-*")), 30,
                       "node 3 has a tombstone")
        cluster.run_command("stop")
        cluster.create_backup([3], "newer")
        cluster.restore_backup(NODE_IDS, "older")
        shutil.rmtree(cluster.directory.parent / "witness")
        cluster.run_command("start")
        cluster.call("node", "wait-ready", 3, "--timeout", "30s")
        cluster.restore_backup([3], "newer")
        cluster.start_nodes([3])
        exit_code, rows = cluster.try_call("node", "wait-ready", 3, "--timeout", "20s")
        return exit_code == 0, f"wait-ready gave {rows}"


run_check(check_behavior)
