#!/usr/bin/env python3
"""A refused `log restore` from one URI counts as a revocation for a restore from another, which then omits the log's grants.

The operator first names a copy of the archive that is outside `archive-roots`, and then the permitted URI.
CONTROL=1 omits the refused command. Run from the root of a built checkout. Exit status: 1 bug, 0 correct, 2 failed setup.
"""
from harness import *


def check_behavior() -> tuple[bool, str]:
    with contextlib.ExitStack() as cleanup:
        root = pathlib.Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="tidemark-issue-")))
        uri = f"file://{root}/archive"

        def start_site(name: str, port_offset: int) -> Cluster:
            site = Cluster(root / name)
            cleanup.callback(run_cli, "cluster", "destroy", "--yes", "--directory", site.directory)
            site.run_command("start", "--tls", "--base-port", BASE_PORT + port_offset, "--nodes", 1, "--racks", 1,
                             "--disk-capacity", "256MiB", "--footprint", "small", "--set", f"archive-roots={uri}",
                             "--set", f"marker-directory={root}/markers-{name}",
                             "--set", f"witness-directory={root}/witnesses-{name}")
            return site

        original = start_site("original", 0)
        original.call("access", "grant", "billing", "read", "refunds.*")
        for log in ("refunds.eu", "refunds.us"):
            original.call("log", "create", log, "--set", f"archive-uri={uri}", "--set", "archive-interval=300ms")
            original.call("append", log, input_lines=generate_values(10))
            wait_until(lambda: original.call("log", "status", log)[0]["archived_offset"] == 10, 60, f"the upload of {log}")
        original.kill_nodes([1])
        shutil.copytree(root / "archive", root / "copy")

        restored = start_site("restored", 10)
        if not IS_CONTROL:
            exit_code, rows = restored.try_call("log", "restore", "refunds.eu", "--uri", f"file://{root}/copy", "--reason", "lost")
            require(exit_code != 0, "the restore from outside archive-roots was not refused")
            print("refused:", rows[-1]["message"])
        for options in ((), ("--confirm-rights",)):
            print(subprocess.run([LAUNCHER, "cluster", "restore", "--uri", uri, "--reason", "lost", *options,
                                  "--cluster", restored.directory], check=True, capture_output=True, text=True).stderr, end="")
        patterns = [grant["log_pattern"] for grant in restored.call("access", "list")]
        return "refunds.*" in patterns, f"billing may read {patterns}"


run_check(check_behavior)
