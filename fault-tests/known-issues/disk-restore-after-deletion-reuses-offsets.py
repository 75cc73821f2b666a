#!/usr/bin/python3
"""A restore of all disks on the same hosts must commit a lost range, even if the log was deleted after the backup.

CONTROL=1 omits the deletion.
"""
from harness import *


def check_behavior() -> tuple[bool, str]:
    node_ids = [1, 2, 3]
    with start_cluster(node_count=3) as cluster:
        cluster.append(generate_values(10))
        cluster.run_command("stop")
        cluster.create_backup(node_ids)
        cluster.run_command("start")
        lost_offsets = [row["offset"] for row in cluster.call("append", LOG, input_lines=generate_values(10))]
        if not IS_CONTROL:
            cluster.call("log", "delete", LOG)
        time.sleep(3)
        cluster.run_command("stop")
        cluster.restore_backup(node_ids)
        cluster.run_command("start")
        new_offsets = [row["offset"] for row in cluster.call("append", LOG, input_lines=generate_values(20))]
        reused_offsets = sorted(set(lost_offsets) & set(new_offsets))
        exit_code, rows = cluster.try_call("read", LOG, "--from", lost_offsets[-1] + 1)
        return not reused_offsets, (f"offsets with two records: {reused_offsets}; a reader at the lost end exited with "
                                    f"{exit_code}, and got {sum('offset' in row for row in rows)} of 20 new records")


run_check(check_behavior)
