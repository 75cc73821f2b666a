package io.tidemark.bench.cluster;

import io.tidemark.protocol.model.Address;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;

/** A node of a local cluster. {@code pid} is present only while its process runs. */
public record NodeStatus(int nodeId, String rack, OptionalLong pid, Path dataDirectory, Address address,
    Optional<Address> kafkaAddress, Optional<Address> httpAddress, Path logFile) {
  /** Returns whether the node's process exists. A paused process counts as running. */
  public boolean isRunning() {
    return pid.isPresent();
  }
}
