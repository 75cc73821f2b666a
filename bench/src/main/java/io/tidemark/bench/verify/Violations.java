package io.tidemark.bench.verify;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Counts the violations of a run and reports the first few of each kind. Thread-safe. */
public final class Violations {
  private static final int MAX_MESSAGES_PER_KIND = 3;

  private final AtomicLongArray counts = new AtomicLongArray(Violation.values().length);
  private final Consumer<String> messages;

  public Violations(Consumer<String> messages) {
    this.messages = messages;
  }

  public void add(Violation violation, String details) {
    if (counts.incrementAndGet(violation.ordinal()) <= MAX_MESSAGES_PER_KIND) {
      messages.accept("violation " + violation.name().toLowerCase(Locale.ROOT) + ": " + details);
    }
  }

  public long getCount(Violation violation) {
    return counts.get(violation.ordinal());
  }

  public long getTotalCount() {
    return Arrays.stream(Violation.values()).mapToLong(this::getCount).sum();
  }

  public Map<Violation, Long> getCounts() {
    return Arrays.stream(Violation.values()).collect(Collectors.toMap(violation -> violation, this::getCount));
  }
}
