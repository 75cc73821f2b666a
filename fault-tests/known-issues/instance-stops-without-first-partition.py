#!/usr/bin/python3
"""A running instance of 'read --join' reads no partition while partition 0 has no majority. CONTROL=1 stops no node."""
from harness import *


def check_instance() -> tuple[bool, str]:
    with start_cluster("--set", "rebalance-delay=off", node_count=6) as cluster:
        cluster.call("log", "create", "events", "--partitions", 2)
        for log_name, voters in ("events:0", "2,3,4,5,6"), ("events:1", "1,2,3,4,5"), ("tidemark.metadata", "1,2,3,4,5"):
            cluster.call("log", "move", log_name, "--node", voters)
        cluster.call("consumer", "register", "events", "indexer", "--from", "floor")
        output_path = cluster.directory.parent / "output"
        with output_path.open("w") as output:
            reader = subprocess.Popen([LAUNCHER, "read", "events", "--consumer", "indexer", "--join", "--commit", "--follow",
                                       "--cluster", cluster.directory], stdout=output, stderr=subprocess.DEVNULL)
        try:
            cluster.call("append", "events", "--partition", 1, input_lines=["first"])
            wait_until(lambda: "first" in output_path.read_text(), 60, "the instance reads")
            if not IS_CONTROL:
                cluster.kill_nodes([4, 5, 6])
            time.sleep(8)  # The instance's lease lasts 6 s.
            cluster.call("append", "events", "--partition", 1, input_lines=["payment"])
            with contextlib.suppress(CheckFailure):
                wait_until(lambda: "payment" in output_path.read_text(), 20, "the instance reads partition 1")
            return "payment" in output_path.read_text(), f"the instance has printed {output_path.read_text().split()}"
        finally:
            reader.kill()
            reader.wait()


run_check(check_instance)
