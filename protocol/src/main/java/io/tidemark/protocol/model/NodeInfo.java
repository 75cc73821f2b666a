package io.tidemark.protocol.model;

import java.util.Optional;

/**
 * A member of the cluster, with the addresses that it advertises. Node ids start at 1.
 *
 * @param address where clients and peers reach the native protocol
 */
public record NodeInfo(int nodeId, String rack, Address address, Optional<Address> kafkaAddress,
    Optional<Address> httpAddress) {

  /** Creates a node that advertises only the native protocol. */
  public NodeInfo(int nodeId, String rack, Address address) {
    this(nodeId, rack, address, Optional.empty(), Optional.empty());
  }

  /** Returns this node with another address for the native protocol. */
  public NodeInfo withAddress(Address newAddress) {
    return new NodeInfo(nodeId, rack, newAddress, kafkaAddress, httpAddress);
  }
}
