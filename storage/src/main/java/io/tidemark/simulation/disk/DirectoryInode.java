package io.tidemark.simulation.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A directory's visible entries, its durable entries, and the changes that lead from those to these. */
final class DirectoryInode implements Inode {
  /** A creation has no old name, a deletion no new name, and a rename both. */
  private record Change(@Nullable String oldName, @Nullable String newName, Inode inode) {
    /** Does nothing if a change that this one depends on was lost. */
    void applyTo(Map<String, Inode> entries) {
      if (oldName != null && !entries.remove(oldName, inode)) {
        return;
      }
      if (newName != null) {
        entries.put(newName, inode);
      }
    }
  }

  private final TreeMap<String, Inode> entries = new TreeMap<>();
  private final TreeMap<String, Inode> durableEntries = new TreeMap<>();
  private final List<Change> unflushedChanges = new ArrayList<>();

  SortedMap<String, Inode> getEntries() {
    return Collections.unmodifiableSortedMap(entries);
  }

  /** Returns what {@code name} refers to now if the flushed directory holds it too, perhaps under an earlier name. */
  @Nullable
  Inode findDurableEntry(String name) {
    Inode inode = entries.get(name);
    return inode != null && (durableEntries.get(name) == inode || durableEntries.containsValue(inode)) ? inode : null;
  }

  @Override
  public boolean containsDurably(long position, ByteBuffer content) {
    for (Inode inode : durableEntries.descendingMap().values()) {
      if (inode.containsDurably(position, content)) {
        return true;
      }
    }
    return false;
  }

  void changeEntry(@Nullable String oldName, @Nullable String newName, Inode inode) {
    Change change = new Change(oldName, newName, inode);
    change.applyTo(entries);
    unflushedChanges.add(change);
  }

  void flush() {
    unflushedChanges.forEach(change -> change.applyTo(durableEntries));
    unflushedChanges.clear();
  }

  @Override
  public void losePower(BooleanSupplier survives) {
    unflushedChanges.removeIf(_ -> !survives.getAsBoolean());
    flush();
    entries.clear();
    entries.putAll(durableEntries);
    entries.values().forEach(inode -> inode.losePower(survives));
  }

  @Override
  public DirectoryInode copyInode() {
    DirectoryInode copy = new DirectoryInode();
    entries.forEach((name, inode) -> copy.changeEntry(null, name, inode.copyInode()));
    copy.flush();
    return copy;
  }

  @Override
  public long getUsedBytes() {
    return entries.values().stream().mapToLong(Inode::getUsedBytes).sum();
  }
}
