package io.tidemark.core.consensus;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidemark.core.log.DurabilityMarker;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A host with a manual clock and no randomness, which records the effects of a replica in their order. */
final class RecordingHost implements ReplicaHost, CampaignPermit, DurabilityMarkerStore {
  private static final class UnlimitedMemory implements ReplicationMemory, StateBudget {
    @Override
    public StateBudget getStateBudget() {
      return this;
    }

    @Override
    public long getUsedBytes() {
      return 0;
    }

    @Override
    public long getShareBytes() {
      return getLimitBytes();
    }

    @Override
    public boolean hasTooManyCopies() {
      return false;
    }

    @Override
    public void addCopyBytes(long deltaBytes) {}

    @Override
    public void addUsage(long deltaBytes, int deltaReplicaCount) {}

    @Override
    public long getLimitBytes() {
      return Integer.MAX_VALUE;
    }

    @Override
    public long getCachedBytes() {
      return 0;
    }

    @Override
    public long getUnflushedBytes() {
      return 0;
    }

    @Override
    public void addBytes(long cachedDeltaBytes, long unflushedDeltaBytes) {}
  }

  private final List<String> effects = new ArrayList<>();
  private Optional<DurabilityMarker> durabilityMarker = Optional.empty();
  private final FakeFailureDetector failureDetector = new FakeFailureDetector();
  private boolean permitsCampaign = true;
  private long nanoTime;
  boolean coalescing;

  private boolean isDrainRequested;
  private RelayMode relayMode = RelayMode.AUTO;
  private boolean holdsSnapshots = true;

  void recordEffect(String effect) {
    effects.add(effect);
  }

  List<String> takeEffects() {
    List<String> taken = List.copyOf(effects);
    effects.clear();
    return taken;
  }

  boolean takeDrainRequest() {
    boolean wasRequested = isDrainRequested;
    isDrainRequested = false;
    return wasRequested;
  }

  void setNanoTime(long newNanoTime) {
    nanoTime = newNanoTime;
  }

  void setHoldsSnapshots(boolean holds) {
    holdsSnapshots = holds;
  }

  void setRelayMode(RelayMode mode) {
    relayMode = mode;
  }

  @Override
  public RelayMode getRelayMode() {
    return relayMode;
  }

  /** Equal messages to consecutive receivers form one effect, such as {@code to 2,3: term=1 commit=4}. */
  @Override
  public void sendMessage(int nodeId, PeerMessage message, List<ByteBuf> payload) {
    String suffix = switch (message) {
      case PeerMessage.Relay relay ->
          " for " + relay.targetIds() + ": " + EffectFormat.formatMessage(relay.message(), payload);
      case PeerMessage.Relayed relayed ->
          " as " + relayed.originId() + ": " + EffectFormat.formatMessage(relayed.message(), payload);
      default -> ": " + EffectFormat.formatMessage((PeerMessage.Consensus) message, payload);
    };
    payload.forEach(ByteBuf::release);
    boolean isRepeated = !effects.isEmpty() && effects.getLast().endsWith(suffix);
    effects.add((isRepeated ? effects.removeLast().replace(suffix, ",") : "to ") + nodeId + suffix);
  }

  @Override
  public Optional<DurabilityMarker> readDurabilityMarker() {
    return durabilityMarker;
  }

  /** Only the changes of the durable point are effects. */
  @Override
  public void writeDurabilityMarker(DurabilityMarker written) {
    if (written.durable().index() != durabilityMarker.map(previous -> previous.durable().index()).orElse(0L)) {
      effects.add("mark " + EffectFormat.formatPosition(written.durable()));
    }
    durabilityMarker = Optional.of(written);
  }

  @Override
  public void clearDurabilityMarker() {
    durabilityMarker = Optional.empty();
  }

  @Override
  public long getNanoTime() {
    return nanoTime;
  }

  @Override
  public FakeFailureDetector getFailureDetector() {
    return failureDetector;
  }

  void setCampaignPermitted(boolean isPermitted) {
    permitsCampaign = isPermitted;
  }

  @Override
  public CampaignPermit getCampaignPermit() {
    return this;
  }

  @Override
  public boolean tryAcquire() {
    return permitsCampaign;
  }

  @Override
  public void release() {}

  @Override
  public long getTimeMillis() {
    return 0;
  }

  @Override
  public long nextRandom(long bound) {
    return 0;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return UnpooledByteBufAllocator.DEFAULT;
  }

  @Override
  public ReplicationMemory getReplicationMemory() {
    return new UnlimitedMemory();
  }

  @Override
  public void requestDrain() {
    isDrainRequested = true;
  }

  @Override
  public boolean isCoalescing() {
    return coalescing;
  }

  @Override
  public boolean hasReaders() {
    return false;
  }

  @Override
  public void paceCatchUp(long readBytes, long readNanos, Runnable onResume) {
    onResume.run();
  }

  @Override
  public boolean holdsRequiredSnapshots() {
    return holdsSnapshots;
  }

  @Override
  public Optional<String> findRack(int nodeId) {
    return Optional.empty();
  }

  @Override
  public void onEntryApplied(Entry entry) {
    effects.add("apply " + entry.getIndex());
  }

  @Override
  public void restartReplica(String reason) {
    effects.add("restart");
  }

  @Override
  public void discardReplica(String reason) {
    effects.add("discard");
  }

  @Override
  public void setInitialMembership(Membership membership) {
    effects.add("set voters=" + membership.voters());
  }

  @Override
  public void reportEvent(ReplicaEvent event, String details) {
    if (event == ReplicaEvent.ELECTED || event == ReplicaEvent.STEPPED_DOWN || event.name().startsWith("ACTIVE_BY")) {
      effects.add(event.name());
    }
  }
}
