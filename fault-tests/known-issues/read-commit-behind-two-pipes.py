#!/usr/bin/python3
"""'read --commit | cat | head -n 1' checkpoints records that only cat has read.

CONTROL=1 omits cat.
"""
from harness import *


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster:
        cluster.append(generate_values(10))
        cluster.call("consumer", "register", LOG, "audit", "--from", 0)
        reader = subprocess.Popen([LAUNCHER, "read", LOG, "--consumer", "audit", "--commit", "--values-only",
                                   "--cluster", cluster.directory], stdout=subprocess.PIPE)
        # The subshell keeps the second pipe open until cat has read everything, so the result is deterministic.
        pipeline = "head -n 1" if IS_CONTROL else "cat | (head -n 1; cat >/dev/null)"
        with reader.stdout:
            output = subprocess.check_output(pipeline, shell=True, stdin=reader.stdout)
        reader.wait(60)
        require(len(output.splitlines()) == 1, f"expected 1 line, got {output}")
        checkpoint_offset = cluster.get_checkpoint()
        return checkpoint_offset <= 1, f"head printed 1 record, and the checkpoint is {checkpoint_offset}"


run_check(check_behavior)
