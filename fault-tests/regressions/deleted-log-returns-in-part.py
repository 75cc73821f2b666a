#!/usr/bin/python3
"""'log delete' removes only the listed partitions, and an unlisted one returns and accepts appends.

The metadata nodes are restored while one more voter of partition 0 is down, so only partition 1 is listed again.
After 'log delete' and that voter's return, both partitions or neither must exist. CONTROL=1 leaves that voter running.
"""
import time

from harness import IS_CONTROL, run_check, start_cluster, wait_until

METADATA_NODE_IDS = [1, 2, 3, 4, 5]


def check_deletion() -> tuple[bool, str]:
    with start_cluster("--set", "rebalance-delay=off", node_count=9) as cluster:
        def list_partitions() -> list[str]:
            return [row["name"] for row in cluster.try_call("log", "list")[1] if row.get("log") == "events"]

        cluster.call("log", "move", "tidemark.metadata", "--node", "1,2,3,4,5")
        cluster.run_command("stop")
        cluster.create_backup(METADATA_NODE_IDS)
        cluster.run_command("start")
        cluster.call("log", "create", "events", "--partitions", 2)
        cluster.call("log", "move", "events:0", "--node", "1,2,6,7,9")
        cluster.call("log", "move", "events:1", "--node", "4,5,6,7,8")
        cluster.call("append", "events", "--key-separator", ":", input_lines=[f"k{n}:v{n}" for n in range(100)])
        down_node_ids = [] if IS_CONTROL else [9]
        cluster.kill_nodes(down_node_ids)
        cluster.restore_backup(METADATA_NODE_IDS)
        cluster.start_nodes(METADATA_NODE_IDS)
        wait_until(lambda: len(list_partitions()) == 2 - len(down_node_ids), 60, "the listing of the partitions")
        exit_code, rows = cluster.try_call("log", "delete", "events", "--timeout", "20s")
        print("log delete ->", exit_code, rows[-1:])
        cluster.start_nodes(down_node_ids)
        time.sleep(15)
        names = list_partitions()
        if len(names) == (0 if exit_code == 0 else 2):
            return True, f"log delete exited with {exit_code}, and {names} are listed"
        return False, (f"log delete exited with {exit_code}, and {names} are listed; an append gives "
                       f"{cluster.try_call('append', 'events:0', input_lines=['late'])}, and a creation "
                       f"{cluster.try_call('log', 'create', 'events')[1][-1].get('error')}")


run_check(check_deletion)
