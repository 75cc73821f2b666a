package io.tidemark.server.catalog;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.Membership;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;

/**
 * Makes the entries of a catalog share their equal parts. Thousands of logs have the same settings, and those of a
 * copyset the same voters and nonces. A value is forgotten with its last entry.
 */
final class SharedValues {
  private final Map<LogSettings, WeakReference<LogSettings>> settings = new WeakHashMap<>();
  private final Map<Membership, WeakReference<Membership>> memberships = new WeakHashMap<>();
  private final Map<List<Long>, WeakReference<List<Long>>> nonceLists = new WeakHashMap<>();

  /** Returns an entry that equals {@code log}. */
  LogMetadata shareValues(LogMetadata log) {
    LogDescriptor descriptor = log.descriptor();
    return new LogMetadata(
        new LogDescriptor(descriptor.logId(), descriptor.name(), internValue(memberships, descriptor.membership()),
            internValue(settings, descriptor.initialSettings()), descriptor.initialBudgetBytes(),
            descriptor.firstOffset(), descriptor.partitionCount()),
        log.token(), internValue(nonceLists, log.foundingNonces()), log.version(), log.move(),
        log.referenceCapacityBytes());
  }

  private static <T> T internValue(Map<T, WeakReference<T>> values, T value) {
    return Objects.requireNonNullElse(values.computeIfAbsent(value, WeakReference::new).get(), value);
  }
}
