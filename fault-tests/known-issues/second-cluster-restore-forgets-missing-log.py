#!/usr/bin/python3
"""A log that 'cluster restore --allow-missing' omitted must start above its lost offsets, also after a second restore.

CONTROL=1 creates the log in the first successor.
"""
from harness import *


def check_behavior() -> tuple[bool, str]:
    with tempfile.TemporaryDirectory(prefix="tidemark-archive-") as archive_directory:
        uri = f"file://{archive_directory}"
        options = ("--set", f"archive-roots={uri}")
        cluster_ids: set[str] = set()

        def upload_and_kill(cluster: Cluster) -> str:
            """Returns the id of the cluster."""
            end_offset = cluster.call("append", "totals", input_lines=generate_values(1))[0]["offset"] + 1
            wait_until(lambda: cluster.call("log", "status", "totals")[0]["archived_offset"] == end_offset, 60, "the upload")
            time.sleep(2)
            cluster.kill_nodes([1])
            cluster_id, = {row["instance"].rsplit("-", 2)[0] for row in run_cli("archive", "verify", "--uri", uri)[1]} - cluster_ids
            cluster_ids.add(cluster_id)
            return cluster_id

        with start_cluster(*options) as cluster:
            cluster.call("log", "create", "totals", "--set", f"archive-uri={uri}", "--set", "archive-interval=1s")
            cluster.call("log", "create", "refunds")
            cluster.call("append", "refunds", input_lines=generate_values(10))
            lost_id = upload_and_kill(cluster)
        restore_command = ("cluster", "restore", "--uri", uri, "--reason", "the site is lost", "--allow-missing", "--instance")
        with start_cluster(*options) as cluster:
            cluster.call(*restore_command, lost_id)
            if IS_CONTROL:
                cluster.call("log", "create", "refunds")
            lost_id = upload_and_kill(cluster)
        with start_cluster(*options) as cluster:
            cluster.call(*restore_command, lost_id)
            first_offset = cluster.call("log", "create", "refunds")[0]["first_offset"]
            return first_offset >= 10, f"the lost log ended at offset 10, and the new one starts at {first_offset}"


run_check(check_behavior)
