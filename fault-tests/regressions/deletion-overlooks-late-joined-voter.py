#!/usr/bin/env python3
"""'log delete' destroys an unlisted partition that only waits for a voter, and has a consumer with unread records.

The metadata nodes are restored while node 9, a voter of partition 0, is down. That node has joined after the backup.
CONTROL=1 has it join before the backup.
Expected: the deletion is refused. Exit status: 0 correct behavior, 1 the bug, 2 failed setup.
"""
from harness import *

METADATA_NODE_IDS = [1, 2, 3, 4, 5]


def check_deletion() -> tuple[bool, str]:
    with start_cluster("--set", "rebalance-delay=off", node_count=9 if IS_CONTROL else 8) as cluster:
        def list_partitions() -> list[str]:
            return [row["name"] for row in cluster.try_call("log", "list")[1] if row.get("log") == "events"]

        cluster.call("log", "move", "tidemark.metadata", "--node", "1,2,3,4,5")
        cluster.run_command("stop")
        cluster.create_backup(METADATA_NODE_IDS)
        cluster.run_command("start")
        if not IS_CONTROL:
            cluster.run_command("add-node")
        cluster.call("log", "create", "events", "--partitions", 2)
        cluster.call("log", "move", "events:0", "--node", "1,2,6,7,9")
        cluster.call("log", "move", "events:1", "--node", "4,5,6,7,8")
        cluster.call("consumer", "register", "events", "billing", "--from", "floor", "--partition", 0)
        cluster.call("append", "events:0", input_lines=[f"old-{n}" for n in range(1000)])
        cluster.call("append", "events:1", input_lines=[f"old-{n}" for n in range(10)])
        cluster.kill_nodes([9])
        cluster.restore_backup(METADATA_NODE_IDS)
        cluster.start_nodes(METADATA_NODE_IDS)
        wait_until(lambda: len(list_partitions()) == 1, 60, "the listing of partition 1")
        exit_code, rows = cluster.try_call("log", "delete", "events", "--timeout", "20s")
        cluster.start_nodes([9])
        if exit_code != 0:
            return True, f"log delete was refused: {rows[-1:]}"
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            rows = cluster.try_call("read", "events:0", "--consumer", "billing")[1]
            if len(rows) == 1000:
                return True, "partition 0 has returned with its records"
        return False, f"log delete exited with 0 although consumer 'billing' has checkpoint 0; its read gives {rows[-1:]}"


run_check(check_deletion)
