#!/usr/bin/python3
"""After a restore of the metadata log's nodes alone, the former voters of a log that has moved since the backup elect a
second leader. Its acknowledged records are deleted when the log is listed again on its real voters.

RACE: an append must arrive before that. CONTROL=1 moves the log before the backup.
"""
from harness import *

METADATA_IDS, OTHER_IDS = [1, 2, 3, 4, 5], [6, 7, 8, 9, 10]


def check_behavior() -> tuple[bool, str]:
    with start_cluster(node_count=10) as cluster:
        cluster.move_log(OTHER_IDS if IS_CONTROL else METADATA_IDS)
        cluster.append(["before-backup"])
        cluster.run_command("stop")
        cluster.create_backup(METADATA_IDS)
        cluster.run_command("start")
        cluster.move_log(OTHER_IDS)
        cluster.append(["moved-1", "moved-2"])
        require(cluster.get_voter_ids("tidemark.metadata") == METADATA_IDS, "the metadata log has moved")
        nodes = cluster.get_nodes()
        cluster.restore_backup(METADATA_IDS)

        writers = {f"after-restore-{node_id}": subprocess.Popen(
            [LAUNCHER, "append", LOG, "--json", "--timeout", "30s", "--bootstrap", nodes[node_id]["address"]],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for node_id in (1, 2)}
        for value, writer in writers.items():
            writer.stdin.write(value + "\n")
            writer.stdin.close()
        run_cli("cluster", "start", "--directory", cluster.directory)
        results = {value: json.loads(writer.stdout.readline()) for value, writer in writers.items()}
        wait_until(lambda: cluster.get_voter_ids(LOG) == OTHER_IDS, 60, "the log is listed on its real voters")
        stored = {row["offset"]: row["value"] for row in cluster.call("read", LOG, "--from", 0)}
        lost = [value for value, row in results.items() if "error" not in row and stored.get(row["offset"]) != value]
        return not lost, f"append results: {results}; the log holds {stored}; lost: {lost}"


run_check(check_behavior)
