package io.tidemark.bench.group;

import java.util.List;

/** A group that consists of this process. */
public final class SingleProcess implements ProcessGroup {
  @Override
  public int getIndex() {
    return 0;
  }

  @Override
  public int getCount() {
    return 1;
  }

  @Override
  public <T> List<T> exchangeValues(String phase, T value, Class<T> type) {
    return List.of(value);
  }

  @Override
  public long getClockNanos() {
    return System.nanoTime();
  }

  @Override
  public List<ClockOffset> measureClockOffsets(String phase) {
    return List.of(ClockOffset.ZERO);
  }

  @Override
  public void checkProcesses() {}
}
