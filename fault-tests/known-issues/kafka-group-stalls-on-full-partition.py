#!/usr/bin/python3
"""A full partition must not stop the consumers of the others. Consumer 'exporter' holds the floor of partition 1,
which fills, and the checkpoints of consumer 'search' use up its reserve. Partition 0 is not full. The Kafka group 'billing',
which polls and calls commitSync(), must then read all of partition 0.

CONTROL=1 leaves the reserve unused. Run from the root of a built checkout.
Exit status: 0 correct behavior, 1 the fault, 2 failed setup.
"""
from harness import *
import harness

TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 40))
RECORD_COUNT = 5000
SOURCE = """
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
public class Reader {
  public static void main(String[] arguments) throws Exception {
    var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "group.id", arguments[1],
        "enable.auto.commit", "false"), new ByteArrayDeserializer(), new ByteArrayDeserializer());
    consumer.subscribe(List.of("events"));
    while (true) {
      consumer.poll(java.time.Duration.ofSeconds(1));
      try { consumer.commitSync(); } catch (RuntimeException e) { System.out.println(e.getClass()); }
    }
  }
}"""


def append_records(partition: int, record_count: int) -> int:
    return call_http("POST", f"/records?partition={partition}", [{"value": "x" * 1000}] * record_count)[0]


def move_checkpoint(name: str, partition: int, offset: int) -> int:
    token = call_http("GET", f"/position-token?consumer={name}&partition={partition}")[1][0]["position_token"]
    return call_http("POST", f"/consumers/{name}/checkpoint?partition={partition}",
                     {"offset": offset, "position_token": token})[0]


def check_groups() -> tuple[bool, str]:
    with start_cluster() as cluster, contextlib.ExitStack() as cleanup:
        harness.LOG = "events"
        cluster.call("log", "create", "events", "--partitions", 2, "--set", "max-bytes=8MiB",
                     "--set", "snapshot-policy=position")
        for name in "billing", "search", "exporter":
            cluster.call("consumer", "register", "events", name, "--from", "floor")
        for partition in range(2):
            require(append_records(partition, RECORD_COUNT) == 200, "the first append failed")
        for name in "billing", "search":
            require(move_checkpoint(name, 1, 1000) == 200, f"the checkpoint of {name} failed")
        while append_records(1, 100) == 200:
            pass
        require(IS_CONTROL or any(move_checkpoint("search", 1, offset) == 507 for offset in range(1001, 7000)),
                "the reserve of partition 1 is not used up")
        source_path = cluster.directory.parent / "Reader.java"
        source_path.write_text(SOURCE)
        reader = subprocess.Popen(["java", "-Xmx200m", "-XX:TieredStopAtLevel=1", "-cp", f"{KAFKA_CLIENTS}/jars/*", source_path,
                                   cluster.get_nodes()[1]["kafka_address"], "billing"], stderr=subprocess.DEVNULL)
        cleanup.callback(reader.kill)

        def get_checkpoint_offset() -> int:
            return next(row["checkpoint_offset"] for row in cluster.call("consumer", "list", "events", "--partition", 0)
                        if row["name"] == "billing")

        with contextlib.suppress(CheckFailure):
            wait_until(lambda: get_checkpoint_offset() == RECORD_COUNT, TIMEOUT_S, "the group reads partition 0")
        require(reader.poll() is None, "the reader has exited")
        offset = get_checkpoint_offset()
        return offset == RECORD_COUNT, f"within {TIMEOUT_S} s the group has committed {offset} of {RECORD_COUNT} records of partition 0"


run_check(check_groups)
