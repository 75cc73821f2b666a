#!/usr/bin/python3
"""'cluster restore' must name a log without an archive, even if 'log restore' has restored the archived ones.

CONTROL=1 omits 'log restore'.
"""
from harness import *


def check_behavior() -> tuple[bool, str]:
    with tempfile.TemporaryDirectory(prefix="tidemark-archive-") as archive_directory:
        uri = f"file://{archive_directory}"
        options = ("--set", f"archive-roots={uri}")
        with start_cluster(*options) as lost:
            lost.call("log", "create", "totals", "--set", f"archive-uri={uri}", "--set", "archive-interval=1s")
            lost.append(generate_values(10))
            lost.call("append", "totals", input_lines=generate_values(10))
            wait_until(lambda: lost.call("log", "status", "totals")[0]["archived_offset"] == 10, 60, "the upload")
            time.sleep(2)
            lost.kill_nodes([1])
        with start_cluster(*options) as successor:
            successor.call("log", "delete", LOG)
            if not IS_CONTROL:
                successor.call("log", "restore", "totals", "--uri", uri, "--reason", "the site is lost")
            exit_code, rows = successor.try_call("cluster", "restore", "--uri", uri, "--reason", "the site is lost")
            return rows[-1].get("missing_logs") == [LOG], f"cluster restore exited with {exit_code}: {rows}"


run_check(check_behavior)
