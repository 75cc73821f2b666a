#!/usr/bin/python3
"""An instance that has lost its shard cannot move the checkpoint back.

Instance A of a sharded projection is paused while it opens its shard. B takes the shard over, and checkpoints. A continues.
To hit that moment, A blocks in getDurableOffset until the script has paused it. CONTROL=1 pauses A after the opening.
"""
from harness import *

INSTANCE_SOURCE = """
import io.tidemark.client.*;
import java.io.*;
import java.time.Duration;

public class Instance {
  public static void main(String[] arguments) {
    var options = new ProjectionOptions("orders", "counts", "counts", false, "", Duration.ofSeconds(Long.parseLong(arguments[2])));
    new ShardedProjectionRunner(TidemarkClient.connect(arguments[0]), options, shard -> new Projection() {
      int callCount;
      public void applyRecord(LogRecord record) { System.out.println("applied " + record.offset()); }
      public void writeSnapshot(OutputStream output) throws IOException { output.write(1); }
      public void restoreSnapshot(long offset, InputStream input) { System.out.println("restored " + offset); }
      public long getDurableOffset() {
        // The third call follows the listing of the snapshots, and precedes the opening.
        if (++callCount == 3 && arguments[1].equals("block")) {
          System.out.println("opening the shard");
          new java.util.Scanner(System.in).nextLine();
        }
        return 0;
      }
    }).run();
  }
}
"""


def check_behavior() -> tuple[bool, str]:
    java_home = subprocess.check_output(["bash", "-c", 'source bin/find-jdk.bash; find_jdk; echo "$java_home"'], text=True).strip()
    with start_cluster() as cluster:
        directory, instances = cluster.directory.parent, {}
        (directory / "Instance.java").write_text(INSTANCE_SOURCE)
        cluster.call("consumer", "register", LOG, "counts", "--from", "floor", "--shards", 1, "--snapshot-kind", "counts")
        cluster.append(generate_values(10))

        def start_instance(name: str, mode: str, snapshot_seconds: int) -> None:
            instances[name] = subprocess.Popen(
                [f"{java_home}/bin/java", "-Xmx256m", "-cp", "cli/target/lib/*", directory / "Instance.java",
                 f"127.0.0.1:{BASE_PORT}", mode, str(snapshot_seconds)], stdin=subprocess.PIPE, text=True,
                stdout=(directory / name).open("w"), stderr=subprocess.STDOUT)

        def get_shard() -> tuple[int, int]:
            row = call_http("GET", "/consumers")[1][0][0]
            return row["checkpoint_offset"], row["epoch"]

        try:
            start_instance("A", "run" if IS_CONTROL else "block", 300)
            wait_until(lambda: ("applied 9" if IS_CONTROL else "opening the shard") in (directory / "A").read_text(), 60, "A has the shard")
            instances["A"].send_signal(signal.SIGSTOP)
            start_instance("B", "run", 1)
            wait_until(lambda: get_shard()[0] == 10, 60, "B checkpoints offset 10")
            before = get_shard()
            print(file=instances["A"].stdin, flush=True)
            instances["A"].send_signal(signal.SIGCONT)
            deadline = time.monotonic() + 10
            while (after := get_shard())[0] == 10 and time.monotonic() < deadline:
                time.sleep(0.02)
            return after[0] == 10, f"B's (checkpoint, epoch) was {before}; after A has continued without a lease, it is {after}"
        finally:
            for process in instances.values():
                process.kill()


run_check(check_behavior)
