package io.tidemark.server.metadata;

import io.tidemark.core.log.LogDescriptor;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The logs that exist after a prefix of the metadata log. */
final class Catalog {
  /** A log and the record that created it. */
  record Item(LogDescriptor descriptor, CatalogRecord.LogCreated creation) {}

  private final Map<Long, Item> itemsById = new TreeMap<>();
  private final Map<String, Item> itemsByName = new TreeMap<>();
  private long nextOffset;

  long getNextOffset() {
    return nextOffset;
  }

  /** Returns the logs in the order of their names. */
  Collection<Item> getItems() {
    return itemsByName.values();
  }

  Optional<Item> findByName(String name) {
    return Optional.ofNullable(itemsByName.get(name));
  }

  Optional<Item> findById(long logId) {
    return Optional.ofNullable(itemsById.get(logId));
  }

  /** Returns whether the log is known not to exist. A log beyond the applied prefix may. */
  boolean isAbsent(long logId) {
    return logId != LogDescriptor.METADATA_LOG_ID && logId <= nextOffset && !itemsById.containsKey(logId);
  }

  /** Applies the next record, and returns the id of the log that it concerns. */
  long applyRecord(CatalogRecord record) {
    long logId = ++nextOffset;
    return switch (record) {
      case CatalogRecord.LogCreated creation -> {
        Item item = new Item(
            new LogDescriptor(logId, creation.name(), creation.voters(), creation.settings(), creation.budgetBytes()),
            creation);
        if (itemsByName.putIfAbsent(creation.name(), item) == null) {
          itemsById.put(logId, item);
        }
        yield logId;
      }
      case CatalogRecord.LogDeleted deletion -> {
        Item item = itemsById.remove(deletion.logId());
        if (item != null) {
          itemsByName.remove(item.descriptor().name());
        }
        yield deletion.logId();
      }
    };
  }
}
