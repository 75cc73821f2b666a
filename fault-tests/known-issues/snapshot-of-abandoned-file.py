#!/usr/bin/python3
"""'snapshot publish' stores half of a file whose writer has exited before the end.

CONTROL=1 lets the writer finish first.
"""
from harness import *

HALF_CONTENT = b"A" * 100_000


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster:
        cluster.append(generate_values(10))
        path = cluster.directory.parent / "state.bin"
        path.write_bytes(HALF_CONTENT * (2 if IS_CONTROL else 1))
        cluster.try_call("snapshot", "publish", LOG, "--offset", 10, "--file", path)
        sizes = [row["size_bytes"] for row in cluster.call("snapshot", "list", LOG)]
        return len(HALF_CONTENT) not in sizes, f"the complete file has {2 * len(HALF_CONTENT)} bytes; snapshots: {sizes}"


run_check(check_behavior)
