#!/usr/bin/python3
"""After a restore of all nodes to an older backup, one voter is restored from a newer one, which has a higher term. The
four intact voters elect it, and the log returns discarded records or stops.

RACE: that voter must win the election. CONTROL=1 restores it from the older backup.
"""
from harness import *

NODE_IDS, RESTORED_ID = [1, 2, 3, 4, 5], 3


def check_behavior() -> tuple[bool, str]:
    expected = ["common", "current-1", "current-2", "next"]
    with start_cluster(node_count=5) as cluster:
        cluster.append(expected[:1])
        cluster.run_command("stop")
        cluster.create_backup(NODE_IDS, "older")
        for index in range(1, 4):
            cluster.run_command("start")
            cluster.append([f"discard-{index}"])
            cluster.run_command("stop")
        cluster.create_backup([RESTORED_ID], "newer")
        cluster.restore_backup(NODE_IDS, "older")
        cluster.run_command("start")
        cluster.append(expected[1:3])

        cluster.restore_backup([RESTORED_ID], "older" if IS_CONTROL else "newer")
        cluster.start_nodes([RESTORED_ID])
        time.sleep(5)
        cluster.try_call("append", LOG, "--timeout", "10s", input_lines=expected[3:])
        actual = [row.get("value", row.get("error"))
                  for row in cluster.try_call("read", LOG, "--from", 0, "--node", RESTORED_ID, "--timeout", "5s")[1]]
        return actual == expected, f"expected {expected}; node {RESTORED_ID} returns {actual}"


run_check(check_behavior)
