#!/usr/bin/python3
"""Three voters are restored from old copies, and their hosts reboot, which erases the witnesses. The other two were down
during the appends. The log resumes without an error and reuses acknowledged offsets.

CONTROL=1 keeps the witnesses, and the log waits.
"""
from harness import *

RESTORED_IDS = [1, 2, 3]


def check_behavior() -> tuple[bool, str]:
    with start_cluster(node_count=5) as cluster:
        cluster.append(generate_values(100))
        cluster.run_command("stop")
        cluster.create_backup(RESTORED_IDS)
        cluster.start_nodes(RESTORED_IDS)
        cluster.append(generate_values(100))
        cluster.restore_backup(RESTORED_IDS)
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory.parent / "witness")
        run_cli("cluster", "start", "--directory", cluster.directory, "--timeout", "30s")
        require(all(row["running"] for row in cluster.get_nodes().values()), "expected 5 running nodes")
        row = cluster.try_call("append", LOG, "--timeout", "20s", input_lines=["next"])[1][-1]
        return "error" in row or row["offset"] >= 200, f"offsets 0 to 199 were acknowledged; the next append got {row}"


run_check(check_behavior)
