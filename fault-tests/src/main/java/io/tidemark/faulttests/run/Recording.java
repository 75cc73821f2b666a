package io.tidemark.faulttests.run;

import io.tidemark.faulttests.history.Event;
import io.tidemark.faulttests.history.HistoryWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Records the workload on several logs at once, each in its own history. The histories share one clock. */
final class Recording implements Closeable {
  private final List<HistoryWriter> histories = new ArrayList<>();
  private final List<Recorder> recorders = new ArrayList<>();
  private final List<String> logNames = new ArrayList<>();

  Recording(Path firstFile, int logCount) throws IOException {
    for (Path file : listFiles(firstFile, logCount)) {
      histories.add(histories.isEmpty() ? new HistoryWriter(file) : getClock().createSibling(file));
    }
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

  /** Writes an event that concerns the whole cluster to every history. */
  void writeEvent(Event event) {
    histories.forEach(history -> history.writeEvent(event));
  }

  void setMajorityDown(boolean majorityDown) {
    recorders.forEach(recorder -> recorder.setMajorityDown(majorityDown));
  }

  void finishHistories() throws InterruptedException {
    recorders.forEach(Recorder::stopLoad);
    for (Recorder recorder : recorders) {
      recorder.finishHistory();
    }
  }

  @Override
  public void close() throws IOException {
    for (HistoryWriter history : histories) {
      history.close();
    }
  }
}
