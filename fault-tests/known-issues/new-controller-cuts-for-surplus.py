#!/usr/bin/python3
"""After a change of controller, creating a log of 1 MiB gives an idle log's space to a busy log's surplus. The idle log
is cut below its retain-bytes.

RACE: the budgets depend on measured write rates. CONTROL=1 keeps the controller.
"""
import threading

from harness import *

RECORD_COUNT = 6_000


def append_continuously(cluster: Cluster, stop_event: threading.Event) -> None:
    with subprocess.Popen([LAUNCHER, "append", "events", "--cluster", cluster.directory], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as producer:
        while not stop_event.wait(0.2):
            producer.stdin.write("".join(value + "\n" for value in generate_values(10, 10_000)))
            producer.stdin.flush()


def check_behavior() -> tuple[bool, str]:
    with start_cluster(node_count=3, log_settings=("retain-bytes=70MiB",)) as cluster, contextlib.ExitStack() as cleanup:
        cluster.call("log", "create", "events", "--set", "snapshot-policy=position", "--set", "retain-bytes=4MiB")
        cluster.append(generate_values(RECORD_COUNT, 10_000))
        time.sleep(3)
        require(call_http("POST", f"/snapshots?offset={RECORD_COUNT}", b"state")[0] < 300, "the snapshot was refused")
        stop_event = threading.Event()
        producer = threading.Thread(target=append_continuously, args=(cluster, stop_event))
        producer.start()
        cleanup.callback(producer.join)
        cleanup.callback(stop_event.set)
        time.sleep(15)
        if not IS_CONTROL:
            cluster.call("log", "transfer-leadership", "tidemark.metadata")
        time.sleep(8)
        require(cluster.call("log", "status", LOG)[0]["floor_offset"] == 0, f"{LOG} was cut before the creation")
        cluster.call("log", "create", "tiny", "--set", "max-bytes=1MiB")
        time.sleep(4)
        floor_offset = cluster.call("log", "status", LOG)[0]["floor_offset"]
        return floor_offset == 0, f"{floor_offset} of {RECORD_COUNT} records were deleted, below retain-bytes"


run_check(check_behavior)
