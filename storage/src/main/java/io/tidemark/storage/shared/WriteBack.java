package io.tidemark.storage.shared;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Copies of one log's entries that must move to the log's own segments, so that their shared segments become free. */
public final class WriteBack {
  /** {@code frames} holds the first {@code entryCount} entries of {@code run}, except for damaged ones. */
  private record Copy(Run run, int entryCount, ByteBuf frames) {}

  private final List<Copy> copies = new ArrayList<>();
  private final Consumer<Boolean> onFinished;

  /** @param onFinished receives, on any thread, whether the entries were written back */
  WriteBack(Consumer<Boolean> onFinished) {
    this.onFinished = onFinished;
  }

  /**
   * Returns a new reference to each buffer of frames. Runs that have lost entries since they were copied are left out,
   * because other entries may have taken their positions. No truncation may be in progress.
   */
  public List<ByteBuf> retainCurrentFrames() {
    for (Iterator<Copy> remaining = copies.iterator(); remaining.hasNext();) {
      Copy copy = remaining.next();
      if (copy.run().owner.getLiveExtents(copy.run()).count() != copy.entryCount()) {
        copy.frames().release();
        remaining.remove();
      }
    }
    return copies.stream().map(copy -> copy.frames().retain()).toList();
  }

  /** Takes over one reference to {@code frames}. */
  void addCopy(Run run, int entryCount, ByteBuf frames) {
    copies.add(new Copy(run, entryCount, frames));
  }

  boolean containsRun(Run run) {
    return copies.stream().anyMatch(copy -> copy.run().equals(run));
  }

  void releaseFrames() {
    copies.forEach(copy -> copy.frames().release());
  }

  void finish(boolean isDurable) {
    releaseFrames();
    onFinished.accept(isDurable);
  }
}
