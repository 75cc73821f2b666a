#!/usr/bin/python3
"""The coordinator stops answering while it holds the JoinGroup request of a Java member. That member must join at the
next coordinator, but waits for max.poll.interval.ms plus 5 s.

SIGSTOP stands in for the power loss: neither closes a connection. CONTROL=1 sends SIGKILL, which closes them.
Needs the kafka-clients jar that the build stores in ~/.m2.
"""
from harness import *

JOIN_TIMEOUT_S = 15
MEMBERS_SOURCE = """
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

KafkaConsumer<byte[], byte[]> joinGroup(String addresses, String groupId, String memberName) {
  var consumer = new KafkaConsumer<>(
      Map.<String, Object>of("bootstrap.servers", addresses, "group.id", groupId, "request.timeout.ms", 3000),
      new ByteArrayDeserializer(), new ByteArrayDeserializer());
  consumer.subscribe(List.of("orders"));
  while (consumer.assignment().isEmpty()) {
    consumer.poll(Duration.ofMillis(100));
  }
  IO.println(memberName + " joined");
  return consumer;
}

void main(String[] arguments) throws Exception {
  // The first member does not poll again, so the rebalance and the second member's request stay pending.
  var first = joinGroup(arguments[0], "indexer", "first");
  Thread.ofPlatform().start(() -> joinGroup(arguments[0], "indexer", "second"));
  try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
    while (admin.describeConsumerGroups(List.of("indexer")).all().get().get("indexer").members().size() < 2) {
      Thread.sleep(100);
    }
  }
  IO.println("join pending");
  IO.readln();
  joinGroup(arguments[0], "probe", "probe");
  // The next coordinator waits for the first member too.
  while (true) {
    first.poll(Duration.ofMillis(100));
  }
}
"""


def get_coordinator_id(cluster: Cluster) -> int:
    return next(row["node_id"] for row in cluster.call("node", "list") if row["controller"])


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--set", "leader-balance-interval=off", node_count=3) as cluster:
        source_path, output_path = cluster.directory.parent / "Members.java", cluster.directory.parent / "output"
        source_path.write_text(MEMBERS_SOURCE)
        nodes, coordinator_id = cluster.get_nodes(), get_coordinator_id(cluster)
        addresses = ",".join(node["kafka_address"] for node in nodes.values())
        with output_path.open("w") as output_file:
            members = subprocess.Popen([*build_java_command(source_path), addresses], stdin=subprocess.PIPE,
                                       stdout=output_file, stderr=subprocess.STDOUT)

        def has_output(line: str) -> bool:
            output = output_path.read_text()
            require("Exception" not in output and "error:" not in output, f"Members.java failed: {output}")
            return line in output.splitlines()

        try:
            wait_until(lambda: has_output("join pending"), 60, "a pending JoinGroup request")
            require(get_coordinator_id(cluster) == coordinator_id and not has_output("second joined"),
                    f"node {coordinator_id} no longer holds the request")
            os.kill(nodes[coordinator_id]["pid"], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
            members.stdin.close()
            wait_until(lambda: has_output("probe joined"), 60, "another group's join at the next coordinator")
            deadline = time.monotonic() + JOIN_TIMEOUT_S
            while not has_output("second joined"):
                if time.monotonic() > deadline:
                    return False, f"the member had not joined {JOIN_TIMEOUT_S} s after a member of another group"
                time.sleep(0.3)
            return True, "the member joined at the next coordinator"
        finally:
            members.kill()
            cluster.kill_nodes([coordinator_id])


run_check(check_behavior)
