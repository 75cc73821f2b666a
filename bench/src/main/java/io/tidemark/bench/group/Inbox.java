package io.tidemark.bench.group;

import io.tidemark.protocol.Units;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What one process has received from the processes of its run, and the first failure among them. Thread-safe. */
final class Inbox {
  private final ProcessId process;
  private final long instanceId;
  /** The first instance that writes with an index owns it, so a stray process cannot disturb a running group. */
  private final Map<Integer, Long> instanceIds = new HashMap<>();
  private final Map<Integer, ByteArrayOutputStream> partialValues = new HashMap<>();
  private final Map<String, SortedMap<Integer, byte[]>> valuesByPhase = new HashMap<>();
  private final long[] lastReceiveNanos;
  private final long[] minDelayNanos;
  private @Nullable String failure;

  Inbox(ProcessId process, long instanceId, long nowNanos) {
    this.process = process;
    this.instanceId = instanceId;
    lastReceiveNanos = new long[process.count()];
    minDelayNanos = new long[process.count()];
    Arrays.fill(lastReceiveNanos, nowNanos);
    resetDelays();
  }

  synchronized void addMessage(MessageHeader header, byte[] part, long receiveNanos) {
    int index = header.index();
    if (header.count() != process.count()) {
      if (instanceIds.size() < process.count()) {
        recordFailure("process " + index + " has --count " + header.count() + ", but process " + process.index()
            + " has --count " + process.count());
      }
      return;
    }
    if (instanceIds.computeIfAbsent(index, _ -> header.instanceId()) != header.instanceId()) {
      return;
    }
    if (index == process.index() && header.instanceId() != instanceId) {
      recordFailure("another process has used --index " + index + " with this --name, in this run or an earlier one");
    }
    lastReceiveNanos[index] = receiveNanos;
    minDelayNanos[index] = Math.min(minDelayNanos[index], receiveNanos - header.sendNanos());
    if (header.kind() == MessageHeader.Kind.ABORT) {
      recordFailure(header.text());
    } else if (header.kind() != MessageHeader.Kind.HEARTBEAT && failure == null) {
      ByteArrayOutputStream value = partialValues.computeIfAbsent(index, _ -> new ByteArrayOutputStream());
      value.writeBytes(part);
      if (header.kind() == MessageHeader.Kind.LAST_PART) {
        getValues(header.text()).put(index, value.toByteArray());
        partialValues.remove(index);
        notifyAll();
      }
    }
  }

  /** Records a failure if a process has sent nothing for {@code timeout}. */
  synchronized void checkHeartbeats(long nowNanos, Duration timeout) {
    List<Integer> silent = IntStream.range(0, process.count())
        .filter(index -> nowNanos - lastReceiveNanos[index] > timeout.toNanos()).boxed().toList();
    if (!silent.isEmpty()) {
      String limit = "--timeout " + Units.formatDuration(timeout);
      recordFailure("processes " + silent + (instanceIds.containsKey(silent.getFirst())
          ? " sent no heartbeat within " + limit + ": they have died, or the cluster is unavailable"
          : " did not join within " + limit + ": each index below --count " + process.count() + " needs a process"));
    }
  }

  /** Waits for the value of each process. Values that were complete before a failure are still returned. */
  synchronized List<byte[]> takeValues(String phase) throws RunAbortedException, InterruptedException {
    SortedMap<Integer, byte[]> values = getValues(phase);
    while (values.size() < process.count()) {
      checkFailure();
      wait();
    }
    valuesByPhase.remove(phase);
    return List.copyOf(values.values());
  }

  /** Returns the first failure of the run, which is {@code message} if there was none. */
  synchronized String recordFailure(String message) {
    if (failure == null) {
      failure = message;
      notifyAll();
    }
    return failure;
  }

  synchronized void checkFailure() throws RunAbortedException {
    if (failure != null) {
      throw new RunAbortedException(failure);
    }
  }

  synchronized void resetDelays() {
    Arrays.fill(minDelayNanos, Long.MAX_VALUE);
  }

  /** Returns for each sender the lowest receive time minus send time since {@link #resetDelays}. */
  synchronized long[] getMinDelayNanos() {
    return minDelayNanos.clone();
  }

  private SortedMap<Integer, byte[]> getValues(String phase) {
    return valuesByPhase.computeIfAbsent(phase, _ -> new TreeMap<>());
  }
}
