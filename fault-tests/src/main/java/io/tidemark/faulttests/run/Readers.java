package io.tidemark.faulttests.run;

import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** The workers that read without holding the floor. */
final class Readers {
  private static final int MAX_FOLLOW_MILLIS = 8_000;
  private static final int MAX_PROBE_GAP_MILLIS = 100;
  private static final int MAX_SCAN_GAP_MILLIS = 1_500;
  private static final int PROBES_PER_SCAN = 50;

  private Readers() {}

  /** Follows the end of the log on one node. Every second reader is local, so it sees all that the node exposes. */
  static Worker createFollower(IntSupplier nodeId) {
    return (client, isRunning) -> {
      String readerId = client.createId();
      long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(client.random.nextInt(MAX_FOLLOW_MILLIS));
      try (LogReader reader = client.openReader(readerId, ReadOptions.fromEnd().follow(true), -1, nodeId.getAsInt(),
          client.random.nextBoolean())) {
        while (isRunning.getAsBoolean() && System.nanoTime() - endNanos < 0) {
          client.pollRecords(readerId, reader::poll);
        }
      }
    };
  }

  /** Asks one node for the end of the log, which a deposed leader or a stale follower must not answer. */
  static Worker createProbe(IntSupplier nodeId) {
    return (client, _) -> {
      client.openReader(client.createId(), ReadOptions.fromEnd(), -1, nodeId.getAsInt(), false).close();
      Thread.sleep(client.random.nextInt(MAX_PROBE_GAP_MILLIS));
    };
  }

  /** Asks the leader for the floor and the end of the log. */
  static Worker createOffsetQuery() {
    return (client, _) -> {
      client.queryOffsets();
      Thread.sleep(client.random.nextInt(MAX_PROBE_GAP_MILLIS));
    };
  }

  /** Opens reads wherever the client chooses, which is a read proxy if there is one, at the end and at the floor. */
  static Worker createUnpinnedReader() {
    return (client, _) -> {
      if (client.random.nextInt(PROBES_PER_SCAN) == 0) {
        client.readToEnd(0, false);
      } else {
        ReadOptions options = client.random.nextBoolean() ? ReadOptions.fromEnd() : ReadOptions.fromFloor();
        client.openReader(client.createId(), options, -1, 0, false).close();
      }
      Thread.sleep(client.random.nextInt(MAX_PROBE_GAP_MILLIS));
    };
  }

  /** Rereads the whole log from random nodes, which after a restart comes from their disks. */
  static Worker createScanner(KnownReplicas replicas) {
    return (client, _) -> {
      client.readToEnd(replicas.selectRandomNode(client.random), client.random.nextBoolean());
      Thread.sleep(client.random.nextInt(MAX_SCAN_GAP_MILLIS));
    };
  }
}
