#!/usr/bin/python3
"""'log restore' of a deleted log in a new cluster must not reuse the offsets of a later log of that name.

The later log has no archive, and the archive's list of logs names it. CONTROL=1 archives the later log too.
"""
from harness import *


def check_behavior() -> tuple[bool, str]:
    with tempfile.TemporaryDirectory(prefix="tidemark-archive-") as archive_directory:
        uri = f"file://{archive_directory}"
        options = ("--set", f"archive-roots={uri}")
        with start_cluster(*options, log_settings=(f"archive-uri={uri}",)) as lost:
            lost.append(generate_values(10))
            lost.call("log", "delete", LOG)
            instance = run_cli("archive", "verify", "--uri", uri)[1][0]["instance"]
            # This log keeps the archive's list of logs current.
            lost.call("log", "create", "audit", "--set", f"archive-uri={uri}")
            lost.call("log", "create", LOG, *(("--set", f"archive-uri={uri}", "--set", "archive-interval=1s") if IS_CONTROL else ()))
            lost_offsets = [row["offset"] for row in lost.call("append", LOG, input_lines=generate_values(10))]
            time.sleep(4)
            lost.kill_nodes([1])
        with start_cluster(*options) as successor:
            successor.call("log", "delete", LOG)
            successor.call("log", "restore", LOG, "--uri", uri, "--instance", instance, "--reason", "the site is lost")
            new_offsets = [row["offset"] for row in successor.call("append", LOG, input_lines=generate_values(20))]
            reused_offsets = sorted(set(lost_offsets) & set(new_offsets))
            exit_code, rows = successor.try_call("read", LOG, "--from", lost_offsets[-1] + 1)
            return not reused_offsets, (f"offsets with two records: {reused_offsets}; a reader at the lost end exited with "
                                        f"{exit_code}, and got {sum('offset' in row for row in rows)} of 20 new records")


run_check(check_behavior)
