package io.tidemark.faulttests.run;

import io.tidemark.faulttests.history.Event;
import io.tidemark.faulttests.history.HistoryWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records the workload on several logs at once, each in its own history. The histories share one clock. */
final class Recording implements Closeable {
  private final List<HistoryWriter> histories = new ArrayList<>();
  private final List<Recorder> recorders = new ArrayList<>();
  private final List<String> logNames = new ArrayList<>();
  private final List<Recording> nestedRecordings = new CopyOnWriteArrayList<>();
  private final @Nullable Recording parent;

  Recording(Path firstFile, int logCount) throws IOException {
    this(firstFile, logCount, null);
  }

  private Recording(Path firstFile, int logCount, @Nullable Recording parent) throws IOException {
    this.parent = parent;
    histories.add(parent == null ? new HistoryWriter(firstFile) : parent.getClock().createSibling(firstFile));
    for (Path file : listFiles(firstFile, logCount).subList(1, logCount)) {
      histories.add(getClock().createSibling(file));
    }
  }

  /** Returns a recording of further logs, which has the clock and the faults of this one until it is closed. */
  Recording openNestedRecording(Path firstFile, int logCount) throws IOException {
    Recording nested = new Recording(firstFile, logCount, this);
    nestedRecordings.add(nested);
    return nested;
  }

  /** Returns {@code firstFile}, and then its name with the suffixes .1, .2 and so on. */
  static List<Path> listFiles(Path firstFile, int logCount) {
    return IntStream.range(0, logCount).mapToObj(index -> index == 0 ? firstFile : Path.of(firstFile + "." + index))
        .toList();
  }

  HistoryWriter getClock() {
    return histories.getFirst();
  }

  List<String> getLogNames() {
    return List.copyOf(logNames);
  }

  /**
   * Creates the logs and starts their load. The first log gets {@code workload} and {@code extraWorkers}.
   *
   * @param recreatesLogs whether each log replaces a deleted one, and every third is a partition; needs format 3
   */
  void startLoad(Workload workload, Map<String, Worker> extraWorkers, boolean recreatesLogs) {
    for (int index = 0; index < histories.size(); index++) {
      Workload derived = index == 0 ? workload : workload.deriveWorkload(index);
      Workload logWorkload = recreatesLogs && index % 3 == 2 ? derived.moveToPartition() : derived;
      logNames.add(logWorkload.logName());
      recorders.add(new Recorder(logWorkload, histories.get(index)));
      recorders.getLast().startLoad(recreatesLogs);
    }
    recorders.getFirst().addWorkers(extraWorkers);
  }

  void waitForShardCheckpoints() throws InterruptedException {
    for (Recorder recorder : recorders) {
      recorder.waitForShardCheckpoints();
    }
  }

  /** Writes an event that concerns the whole cluster to every history. */
  void writeEvent(Event event) {
    histories.forEach(history -> history.writeEvent(event));
    nestedRecordings.forEach(nested -> nested.writeEvent(event));
  }

  void setMajorityDown(boolean majorityDown) {
    recorders.forEach(recorder -> recorder.setMajorityDown(majorityDown));
    nestedRecordings.forEach(nested -> nested.setMajorityDown(majorityDown));
  }

  void finishHistories() throws InterruptedException {
    recorders.forEach(Recorder::stopLoad);
    for (Recorder recorder : recorders) {
      recorder.finishHistory();
    }
  }

  @Override
  public void close() throws IOException {
    if (parent != null) {
      parent.nestedRecordings.remove(this);
    }
    for (HistoryWriter history : histories) {
      history.close();
    }
  }
}
