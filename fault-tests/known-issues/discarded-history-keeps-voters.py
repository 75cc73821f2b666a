#!/usr/bin/python3
"""A node that is restored from a discarded history keeps the voters of that history, and imposes them once it leads.
The voters change without a joint membership, so after crashes two majorities can acknowledge one offset.

CONTROL=1 omits the replacement of the disk, which stores those voters in the backup.
"""
from harness import *

NODE_IDS = [1, 2, 3, 4, 5, 6, 7]


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--set", "rebalance-delay=off", "--set", "leader-balance-interval=off",
                       node_count=7) as cluster:
        cluster.call("log", "move", LOG, "--node", "1,2,3,4,5")
        cluster.run_command("stop")
        cluster.create_backup(NODE_IDS, "older")
        cluster.run_command("start")
        cluster.call("log", "move", LOG, "--node", "1,2,3,6,7")
        if not IS_CONTROL:
            cluster.kill_nodes([3])
            shutil.rmtree(cluster.directory / "node-3" / "data")
            cluster.start_nodes([3])
            cluster.call("node", "wait-ready", 3, "--timeout", "30s")
        cluster.run_command("stop")
        cluster.create_backup([3], "newer")
        cluster.restore_backup(NODE_IDS, "older")
        shutil.rmtree(cluster.directory.parent / "witness")
        cluster.run_command("start")
        cluster.append(["current"])
        cluster.restore_backup([3], "newer")
        cluster.start_nodes([3])
        cluster.call("node", "wait-ready", 3, "--timeout", "30s")
        wait_until(lambda: cluster.try_call("log", "transfer-leadership", LOG, "--node", 3)[0] == 0, 20, "node 3 leads")
        cluster.append(["next"])
        voter_ids = cluster.call("log", "status", LOG)[0]["membership"]["voters"]
        return voter_ids == [1, 2, 3, 4, 5], f"the voters are {voter_ids}, expected 1 to 5"


run_check(check_behavior)
