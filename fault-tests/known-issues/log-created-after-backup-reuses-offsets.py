#!/usr/bin/python3
"""A log that was created after a disk backup must not reuse its offsets when it is created again after the restore.

CONTROL=1 creates the log before the backup.
"""
from harness import *


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster:
        if IS_CONTROL:
            cluster.call("log", "create", "refunds")
        cluster.run_command("stop")
        cluster.create_backup([1])
        cluster.run_command("start")
        if not IS_CONTROL:
            cluster.call("log", "create", "refunds")
        lost_offsets = [row["offset"] for row in cluster.call("append", "refunds", input_lines=generate_values(10))]
        cluster.run_command("stop")
        cluster.restore_backup([1])
        cluster.run_command("start")
        if not IS_CONTROL:
            cluster.call("log", "create", "refunds")
        new_offsets = [row["offset"] for row in cluster.call("append", "refunds", input_lines=generate_values(20))]
        reused_offsets = sorted(set(lost_offsets) & set(new_offsets))
        return not reused_offsets, f"offsets with two records: {reused_offsets}"


run_check(check_behavior)
