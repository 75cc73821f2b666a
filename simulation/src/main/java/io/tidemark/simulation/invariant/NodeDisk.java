package io.tidemark.simulation.invariant;

import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.nio.file.Path;

/** What the invariants may know about a node's disk. */
public interface NodeDisk {
  SimulatedFileSystem getFileSystem();

  /** Returns the directory of the node's replica of a log. */
  Path getReplicaPath(long logId);

  /** Returns when the disk last lost flushed data through an injected fault, or -1 if it never did. */
  long getLastDamageNanos();

  /** Like {@link #getLastDamageNanos} for damage that can affect the log, including the first recovery after it. */
  long getLastEntryLossNanos(long logId);
}
