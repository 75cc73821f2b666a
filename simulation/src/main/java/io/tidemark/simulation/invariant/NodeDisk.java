package io.tidemark.simulation.invariant;

import io.tidemark.simulation.disk.SimulatedFileSystem;
import java.nio.file.Path;

/** What the invariants may know about a node's disk. */
public interface NodeDisk {
  SimulatedFileSystem getFileSystem();

  /** Returns the directory of the node's replica of a log. */
  Path getReplicaPath(long logId);

  /** Returns when the disk was last emptied, rolled back or corrupted, or -1 if it never was. */
  long getLastDamageNanos();
}
