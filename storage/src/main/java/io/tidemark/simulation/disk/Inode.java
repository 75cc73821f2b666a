package io.tidemark.simulation.disk;

import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/** A simulated file or directory, with its visible and its durable state. */
sealed interface Inode permits FileInode, DirectoryInode {
  /** Reduces the visible state to the durable one plus the unflushed changes that {@code survives} chooses. */
  void losePower(BooleanSupplier survives);

  /** Returns an independent, fully durable copy of the visible state. */
  Inode copyInode();

  /** Returns whether the file, or a durably linked file below the directory, has flushed these bytes there. */
  boolean containsDurably(long position, ByteBuffer content);

  /** Returns the space of the file, or of all files below the directory. */
  long getUsedBytes();
}
