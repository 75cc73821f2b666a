package io.tidemark.bench.group;

import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * A group whose processes communicate through a log of the cluster under test. Each sends heartbeats, so a phase may
 * take any time, and a process that is missing or dead fails the run after the timeout.
 */
public final class Rendezvous implements ProcessGroup, AutoCloseable {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final int HEARTBEATS_PER_TIMEOUT = 10;
  private static final int MAX_PART_BYTES = 128 << 10;
  private static final int CLOCK_PROBE_COUNT = 50;
  private static final Duration CLOCK_PROBE_INTERVAL = Duration.ofMillis(10);
  private static final String LAST_PHASE = "leave";

  private final TidemarkClient client;
  private final ProcessId process;
  private final long instanceId = new SecureRandom().nextLong();
  /** Starts the monotonic clock at the wall clock's time, so that the reported offsets are those of the machines. */
  private final long clockOriginNanos = Duration.between(Instant.EPOCH, Instant.now()).toNanos() - System.nanoTime();
  private final AppendSession session;
  private final Inbox inbox;
  private final Thread receiver;
  private volatile boolean ended;

  /** Joins the group, and creates its log unless it exists. The caller closes {@code client} after this object. */
  public Rendezvous(TidemarkClient client, ProcessId process, Duration timeout) {
    this.client = client;
    this.process = process;
    try {
      client.getAdmin().createLog(process.logName());
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.LOG_EXISTS) {
        throw e;
      }
    }
    session = client.openSession(process.logName());
    inbox = new Inbox(process, instanceId, getClockNanos());
    receiver = Thread.ofPlatform().daemon().name("rendezvous").start(() -> receiveMessages(timeout));
  }

  @Override
  public int getIndex() {
    return process.index();
  }

  @Override
  public int getCount() {
    return process.count();
  }

  @Override
  public <T> List<T> exchangeValues(String phase, T value, Class<T> type) throws IOException, InterruptedException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    MAPPER.writeValue(new GZIPOutputStream(output), value);
    byte[] bytes = output.toByteArray();
    for (int start = 0; start < bytes.length; start += MAX_PART_BYTES) {
      int end = Math.min(start + MAX_PART_BYTES, bytes.length);
      sendMessage(end < bytes.length ? MessageHeader.Kind.PART : MessageHeader.Kind.LAST_PART, phase,
          Arrays.copyOfRange(bytes, start, end));
    }
    List<T> values = new ArrayList<>();
    for (byte[] received : inbox.takeValues(phase)) {
      values.add(MAPPER.readValue(new GZIPInputStream(new ByteArrayInputStream(received)), type));
    }
    return values;
  }

  @Override
  public long getClockNanos() {
    return clockOriginNanos + System.nanoTime();
  }

  @Override
  public List<ClockOffset> measureClockOffsets(String phase) throws IOException, InterruptedException {
    waitForAll(phase + "-begin");
    inbox.resetDelays();
    waitForAll(phase + "-reset");
    for (int probe = 0; probe < CLOCK_PROBE_COUNT; probe++) {
      sendMessage(MessageHeader.Kind.HEARTBEAT, "", new byte[0]);
      Thread.sleep(CLOCK_PROBE_INTERVAL);
    }
    waitForAll(phase + "-probed");
    List<long[]> delays = exchangeValues(phase, inbox.getMinDelayNanos(), long[].class);
    return IntStream.range(0, getCount()).mapToObj(index -> index == 0 ? ClockOffset.ZERO
        : ClockOffset.fromDelays(delays.get(index)[0], delays.getFirst()[index])).toList();
  }

  @Override
  public void checkProcesses() throws RunAbortedException {
    inbox.checkFailure();
  }

  /** Ends a complete run. Process 0 deletes the log once all have left, so that its name can be used again. */
  public void leaveGroup() throws RunAbortedException, InterruptedException {
    ended = true;
    sendMessage(MessageHeader.Kind.LAST_PART, LAST_PHASE, new byte[0]);
    if (getIndex() == 0) {
      inbox.takeValues(LAST_PHASE);
      close();
      client.getAdmin().deleteLog(process.logName());
    }
  }

  /** Fails the run in all processes, unless this one has left. The log remains, and tells late processes the cause. */
  public synchronized void abortRun(String reason) {
    if (!ended) {
      ended = true;
      sendMessage(MessageHeader.Kind.ABORT, inbox.recordFailure(reason), new byte[0]);
    }
  }

  @Override
  public void close() {
    try (session) {
      abortRun("process " + getIndex() + " was stopped before the end of the run");
    } catch (TidemarkException _) {
      // The log was deleted after the run, or the other processes notice the missing heartbeats.
    } finally {
      receiver.interrupt();
    }
  }

  private synchronized void sendMessage(MessageHeader.Kind kind, String text, byte[] part) {
    MessageHeader header = new MessageHeader(instanceId, getIndex(), getCount(), kind, text, getClockNanos());
    session.append(MAPPER.writeValueAsBytes(header), part).whenComplete((_, error) -> {
      if (error != null) {
        inbox.recordFailure("process " + getIndex() + " cannot append to log " + process.logName() + ": " + error);
      }
    });
  }

  private void receiveMessages(Duration timeout) {
    try (LogReader reader = client.openReader(process.logName(), ReadOptions.fromFloor().follow(true))) {
      long heartbeatNanos = getClockNanos();
      while (!Thread.currentThread().isInterrupted()) {
        if (!ended && getClockNanos() >= heartbeatNanos) {
          heartbeatNanos = getClockNanos() + timeout.toNanos() / HEARTBEATS_PER_TIMEOUT;
          sendMessage(MessageHeader.Kind.HEARTBEAT, "", new byte[0]);
        }
        RecordBatch batch = reader.poll(POLL_TIMEOUT);
        long receiveNanos = getClockNanos();
        for (LogRecord message : batch) {
          inbox.addMessage(MAPPER.readValue(message.key(), MessageHeader.class),
              Objects.requireNonNull(message.value()), receiveNanos);
        }
        inbox.checkHeartbeats(receiveNanos, timeout);
      }
    } catch (CancellationException _) {
      inbox.recordFailure("process " + getIndex() + " has left the run");
    } catch (RuntimeException e) {
      inbox.recordFailure("process " + getIndex() + " cannot read log " + process.logName() + ": " + e.getMessage());
    }
  }
}
