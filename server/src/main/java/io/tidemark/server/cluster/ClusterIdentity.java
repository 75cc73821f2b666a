package io.tidemark.server.cluster;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.config.NodeConfig;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Which cluster this node belongs to. The configured id is a name that a copy or a newly formatted cluster shares, so a
 * cluster also has a random UUID. A node without one, as after an upgrade or on an empty disk, goes by the name until
 * the catalog gives it the UUID. Thread-safe.
 */
public final class ClusterIdentity {
  /**
   * The stored form.
   *
   * @param founding whether the node was formatted and has yet to learn if the cluster is new; {@code uuid} is then
   *        only its proposal
   * @param formerPeers while an only founder is {@code founding}, the other members of its previous cluster
   */
  public record State(String uuid, boolean founding, List<NodeInfo> formerPeers) {
    /** The state of a node without a stored one. */
    public static final State UNKNOWN = new State("", false, List.of());
  }

  private final NodeConfig config;
  private volatile State state = State.UNKNOWN;
  private volatile String peerUuid = "";

  ClusterIdentity(NodeConfig config) {
    this.config = config;
  }

  public static String drawUuid(RandomGenerator random) {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  public State getState() {
    return state;
  }

  public void setState(State newState) {
    state = newState;
  }

  /** Returns the UUID, or an empty string while the node has none. */
  public String getUuid() {
    State current = state;
    return current.founding() ? "" : current.uuid();
  }

  /** Returns the node's UUID or proposal, or else one that a peer has stated, or else an empty string. */
  public String suggestUuid() {
    String own = state.uuid();
    return own.isEmpty() ? peerUuid : own;
  }

  /** Returns the answer to a handshake. */
  public Handshake.Accepted acceptHandshake(int version) {
    State current = state;
    return new Handshake.Accepted(version, config.clusterId(),
        current.founding() ? Handshake.Accepted.UNFOUNDED : current.uuid(), config.nodeId());
  }

  /** Returns why a connection from a peer is not meant for this node, if it is not. */
  public Optional<String> checkPeer(PeerMessage.Hello hello) {
    if (!hello.clusterId().equals(config.clusterId()) || hello.receiverId() != config.nodeId()) {
      return Optional.of("this is node " + config.nodeId() + " of cluster " + config.clusterId() + ", not node "
          + hello.receiverId() + " of cluster " + Names.quote(hello.clusterId()) + "; check the setting 'nodes'");
    }
    State current = state;
    if (hello.clusterUuid().isEmpty() || hello.clusterUuid().equals(getUuid())) {
      return Optional.empty();
    }
    if (current.uuid().isEmpty()) {
      peerUuid = hello.clusterUuid();
      return Optional.empty();
    }
    return Optional.of(current.founding()
        ? "node " + config.nodeId() + " was formatted and is waiting for the other founders"
        : "node " + config.nodeId() + " belongs to another cluster named " + config.clusterId() + ", with UUID "
            + current.uuid() + "; if it was formatted by mistake, start it on an empty data directory");
  }
}
