#!/usr/bin/python3
"""A producer with acks=0 keeps its connection while over 4,096 other producers use the log. Its next records are reported
as sent, and are not stored.

Needs kcat. RACE: its connection must stay open. CONTROL=1 runs only 4,000 other producers.
"""
from concurrent.futures import ThreadPoolExecutor

from kafka_harness import *


def run_other_producer(address: str) -> None:
    subprocess.run(["kcat", "-b", address, "-t", LOG, "-p", "0", "-P", "-X", "acks=0", "-X", "linger.ms=0"],
                   input="job\n", text=True, check=True)


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster:
        address = cluster.get_nodes()[1]["kafka_address"]
        producer = Producer({"bootstrap.servers": address, "log_level": 0, "acks": 0})
        producer.produce(LOG, "first")
        require(producer.flush(20) == 0, "the first record was not sent")
        with ThreadPoolExecutor(12) as executor:
            list(executor.map(run_other_producer, [address] * (4_000 if IS_CONTROL else 4_100)))
        time.sleep(1)
        producer.produce(LOG, "second")
        require(producer.flush(30) == 0, "the second record was not sent")
        time.sleep(3)
        values = [row["value"] for row in cluster.call("read", LOG, "--from", 0) if row["value"] != "job"]
        require("first" in values, "the first record is not stored")
        return "second" in values, f"of the producer's 2 records, the log holds {values}"


run_check(check_behavior)
