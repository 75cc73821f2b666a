#!/usr/bin/python3
"""After a restore of the metadata log's nodes alone, a log that was deleted since the backup is listed without replicas
and cannot be deleted. Its intact successor of the same name stays unlisted and unreadable.

CONTROL=1 deletes the first log before the backup.
"""
from harness import *

METADATA_IDS, OTHER_IDS = [1, 2, 3, 4, 5], [6, 7, 8, 9, 10]


def read_values(cluster: Cluster) -> list:
    return [row.get("value", row) for row in cluster.try_call("read", LOG, "--from", 0, "--timeout", "5s")[1]]


def check_behavior() -> tuple[bool, str]:
    with start_cluster(node_count=10) as cluster:
        cluster.move_log(OTHER_IDS)
        if IS_CONTROL:
            cluster.call("log", "delete", LOG)
        cluster.run_command("stop")
        cluster.create_backup(METADATA_IDS)
        cluster.run_command("start")
        if not IS_CONTROL:
            cluster.call("log", "delete", LOG)
        cluster.call("log", "create", LOG)
        cluster.move_log(OTHER_IDS)
        cluster.append(["second log"])
        require(cluster.get_voter_ids("tidemark.metadata") == METADATA_IDS, "the metadata log has moved")
        cluster.restore_backup(METADATA_IDS)
        cluster.run_command("start")
        time.sleep(6)

        if read_values(cluster) == ["second log"]:
            return True, "the second log is listed again"
        deletion = cluster.try_call("log", "delete", LOG, "--timeout", "10s")
        time.sleep(5)
        values = read_values(cluster)
        return values == ["second log"], f"log delete: {deletion}; read: {values}"


run_check(check_behavior)
