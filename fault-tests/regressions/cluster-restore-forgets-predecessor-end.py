#!/usr/bin/env python3
"""`cluster restore` keeps the end of a restored log's deleted predecessor, so that the name reuses no offset (REC9)."""
import contextlib
import pathlib
import tempfile

from harness import BASE_PORT, LOG, Cluster, generate_values, run_check, run_cli, wait_until


def check_behavior() -> tuple[bool, str]:
    with contextlib.ExitStack() as cleanup:
        root = pathlib.Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="tidemark-issue-")))
        uri = f"file://{root}/archive"

        def start_site(name: str, port_offset: int, node_count: int) -> Cluster:
            site = Cluster(root / name)
            cleanup.callback(run_cli, "cluster", "destroy", "--yes", "--directory", site.directory)
            site.run_command("start", "--base-port", BASE_PORT + port_offset, "--nodes", node_count, "--racks", 1,
                             "--disk-capacity", "256MiB", "--footprint", "small", "--set", f"archive-roots={uri}",
                             "--set", f"marker-directory={root}/markers-{name}",
                             "--set", f"witness-directory={root}/witnesses-{name}")
            return site

        def list_instances() -> list[tuple]:
            return [(row.get("instance"), row.get("end_offset")) for row in run_cli("archive", "verify", "--uri", uri)[1]]

        def append_and_wait(site: Cluster, new_values: list[str]) -> None:
            end_offset = site.call("append", LOG, input_lines=new_values)[-1]["offset"] + 1
            wait_until(lambda: site.call("log", "status", LOG)[0]["archived_offset"] == end_offset, 60,
                       f"archived_offset reaches {end_offset}")

        site = start_site("original", 0, 1)
        site.call("log", "create", LOG, "--set", f"archive-uri={uri}", "--set", "archive-interval=300ms")
        append_and_wait(site, generate_values(10))
        append_and_wait(site, generate_values(90))
        site.call("log", "delete", LOG)
        site.call("log", "restore", LOG, "--uri", uri, "--to", 10, "--reason", "bad import")
        wait_until(lambda: len(list_instances()) == 2, 60, "the restored log is archived")
        site.kill_nodes([1])
        site = start_site("restored", 10, 1)
        site.call("cluster", "restore", "--uri", uri, "--reason", "the site is lost")
        site.call("log", "delete", LOG)
        first_offset = site.call("log", "create", LOG)[0]["first_offset"]
        return first_offset >= 100, f"the new log starts at offset {first_offset}; a deleted one ended at 100"


run_check(check_behavior)
