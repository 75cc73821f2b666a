#!/usr/bin/python3
"""A member of kafka-clients is paused beyond its session timeout. Its successor commits, and the log is cut. The member
must then join again and continue at the checkpoint, although its first fetch is below the floor.

The session timeout exceeds the 20 s for which a node keeps the records that it has read ahead.
CONTROL=1 omits the cut. Needs the kafka-clients jar that the build stores in ~/.m2.
"""
from harness import *

MEMBER_SOURCE = """
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

void main(String[] arguments) {
  var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "group.id", "indexer",
      "session.timeout.ms", 25000, "auto.commit.interval.ms", Integer.parseInt(arguments[1])),
      new ByteArrayDeserializer(), new ByteArrayDeserializer());
  consumer.subscribe(List.of("orders"));
  Thread inputReader = Thread.ofPlatform().daemon().start(IO::readln);
  while (inputReader.isAlive()) {
    consumer.poll(Duration.ofMillis(100)).forEach(record -> IO.println("offset " + record.offset()));
  }
  consumer.close();
}
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster(log_settings=("snapshot-policy=position",)) as cluster, contextlib.ExitStack() as cleanup:
        root = cluster.directory.parent
        (root / "Member.java").write_text(MEMBER_SOURCE)

        def start_member(name: str, commit_interval_ms: int) -> subprocess.Popen:
            with (root / name).open("w") as output_file:
                member = subprocess.Popen([*build_java_command(root / "Member.java"), cluster.get_nodes()[1]["kafka_address"],
                                           str(commit_interval_ms)], stdin=subprocess.PIPE,
                                          stdout=output_file, stderr=subprocess.STDOUT)
            cleanup.callback(member.kill)
            return member

        def has_read(offset: int) -> bool:
            return f"offset {offset}" in (root / "paused").read_text().splitlines()

        cluster.append(["first"])
        paused = start_member("paused", 600_000)
        wait_until(lambda: has_read(0), 60, "the first record")
        paused.send_signal(signal.SIGSTOP)
        successor = start_member("successor", 200)
        wait_until(lambda: "offset 0" in (root / "successor").read_text(), 90, "the successor's first record")
        cluster.append(["second", "third"])
        wait_until(lambda: cluster.get_checkpoint() == 3, 60, "the successor's commit")
        successor.stdin.close()
        successor.wait(60)
        if not IS_CONTROL:
            cluster.call("retention", "trim", LOG)
        paused.send_signal(signal.SIGCONT)
        cluster.append(["last"])
        wait_until(lambda: has_read(3) or paused.poll() is not None, 90, "the last record, or the member's exit")
        errors = [line for line in (root / "paused").read_text().splitlines() if "Exception" in line]
        return has_read(3), f"the member's exceptions: {errors}"


run_check(check_behavior)
