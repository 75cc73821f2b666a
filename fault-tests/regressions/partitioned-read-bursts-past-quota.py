#!/usr/bin/python3
"""A reader of 64 partitions gets a batch of each at once, whatever its read quota is, if they arrive together; a RACE.

The node may deliver the quota of the elapsed time and one more second, plus 4 MiB. CONTROL=1 uses no partitions.
"""
from harness import *

QUOTA_BYTES_PER_SECOND = 200 << 10


def measure_burst(cluster: Cluster, root: pathlib.Path) -> tuple[bool, str]:
    cluster.call("log", "create", LOG, "--timeout", "60s", *(() if IS_CONTROL else ("--partitions", 64)))
    cluster.call("append", LOG, input_lines=["first"])
    cluster.call("access", "grant", "batch", "read", LOG)
    cluster.call("quota", "set", "batch", "--read-bytes-per-second", f"{QUOTA_BYTES_PER_SECOND}B")
    (root / "token").write_text(cluster.call("token", "create", "batch")[0]["token"])
    time.sleep(3)
    output_file = root / "records.txt"
    with open(output_file, "w") as output:
        reader = subprocess.Popen([LAUNCHER, "read", LOG, "--follow", "--node", "1", "--cluster", cluster.directory,
                                   "--token-file", root / "token"], stdout=output)
    try:
        wait_until(lambda: output_file.stat().st_size > 0, 60, "the first record")
        time.sleep(3)
        lines = [f"key-{index}:{value}" for index, value in enumerate(generate_values(128, 500_000))]
        start_time = time.monotonic()
        cluster.call("append", LOG, "--key-separator", ":", input_lines=lines)
        time.sleep(3)
        read_bytes = output_file.stat().st_size
        elapsed_s = time.monotonic() - start_time
    finally:
        reader.kill()
        reader.wait()
    max_bytes = round((elapsed_s + 1) * QUOTA_BYTES_PER_SECOND) + (4 << 20)
    return read_bytes <= max_bytes, (f"one node delivered {read_bytes} bytes in {elapsed_s:.0f} s, which is "
                                     f"{read_bytes / QUOTA_BYTES_PER_SECOND:.0f} s of the quota; max_bytes={max_bytes}")


def check_behavior() -> tuple[bool, str]:
    with tempfile.TemporaryDirectory(prefix="tidemark-issue-") as root_name:
        cluster = Cluster(pathlib.Path(root_name) / "cluster")
        try:
            cluster.run_command("start", "--base-port", BASE_PORT, "--nodes", 3, "--tls", "--disk-capacity", "2GiB")
            return measure_burst(cluster, pathlib.Path(root_name))
        finally:
            run_cli("cluster", "destroy", "--yes", "--directory", cluster.directory)


run_check(check_behavior)
