#!/usr/bin/env python3
"""Every command that 'retention explain' prints for a partition succeeds."""
import shlex
import subprocess

from harness import LAUNCHER, require, run_check, start_cluster


def check_remedies() -> tuple[bool, str]:
    with start_cluster(node_count=1) as cluster:
        snapshot_file = cluster.directory.with_name("snapshot")
        snapshot_file.write_text("state")
        cluster.call("log", "create", "events", "--partitions", 2, "--set", "max-bytes=8MiB")
        cluster.call("consumer", "register", "events", "audit", "--from", 0)
        cluster.call("append", "events:1", input_lines=["paid"])
        output = subprocess.check_output([LAUNCHER, "retention", "explain", "events:1", "--cluster", cluster.directory],
                                         text=True)
        commands = [shlex.split(line)[1:] for line in output.splitlines() if line.startswith("  tidemark ")]
        require(len(commands) == 5, f"expected 5 commands, got {output}")
        values = {"OFFSET": "1", "FILE": snapshot_file, "max-bytes=SIZE": "max-bytes=16MiB"}
        # An eviction ends the consumer, so it runs last.
        results = [(command, *cluster.try_call(*(values.get(word, word) for word in command)))
                   for command in sorted(commands, key=lambda command: "evict" in command)]
        failures = [result for result in results if result[1] != 0]
        return not failures, f"{len(failures)} of {len(commands)} commands fail: {failures}"


run_check(check_remedies)
