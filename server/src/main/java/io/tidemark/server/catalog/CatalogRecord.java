package io.tidemark.server.catalog;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MoveReason;
import io.tidemark.server.security.AccessRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The value of a record in the metadata log. Its encoding is a disk format. */
public sealed interface CatalogRecord {
  Codec<CatalogRecord> CODEC = Codec.of(CatalogRecord.class);
  /** Bounds the memory for decoding. The largest record, a creation of 4,096 partitions, has 144 KiB plus nonces. */
  int MAX_ENCODED_BYTES = 256 << 10;

  /**
   * Creates a log whose id is the record's offset plus 1 plus {@code idBase}, unless the name is taken.
   *
   * @param foundingNonces the process nonces of the voters that were running, and the boot nonces of all voters;
   *        replaying the record founds no replica twice
   * @param idBase from {@link LogDescriptor#drawIdBase}; ignored in format 1
   * @param firstOffset replaces the end offset of the deleted logs of that name; ignored before format 3
   */
  @WireTag(1)
  record LogCreated(String name, long token, List<Integer> voters, List<Long> foundingNonces, LogSettings settings,
      long budgetBytes, long idBase, Optional<Long> firstOffset) implements CatalogRecord {}

  /** Takes an offset, so that the next {@link PartitionsCreated} can derive an id from it. Needs format 3. */
  @WireTag(215)
  record LogIdReserved() implements CatalogRecord {}

  /**
   * Creates all partitions of a log, unless the name is taken. Their ids are consecutive, and the last is that of a
   * {@link LogCreated} at this offset. A {@link LogIdReserved} precedes it for each other one. Needs format 3.
   *
   * @param noncesByNodeId see {@link LogCreated#foundingNonces}
   */
  @WireTag(216)
  record PartitionsCreated(String name, long token, List<Placement> placements, Map<Integer, List<Long>> noncesByNodeId,
      LogSettings settings, long idBase, Optional<Long> firstOffset) implements CatalogRecord {}

  /** The voters and the initial budget of a new log or partition. */
  record Placement(List<Integer> voters, long budgetBytes) {
    /** Returns the founding nonces of the voters. */
    public List<Long> selectNonces(Map<Integer, List<Long>> noncesByNodeId) {
      return voters.stream().flatMap(nodeId -> noncesByNodeId.getOrDefault(nodeId, List.of()).stream()).toList();
    }
  }

  /**
   * Removes a log from the catalog, with all other partitions if it is one; from format 4 on also the unlisted ones,
   * except for {@code keptLogIds}. From format 3 on, the next log of its name starts at {@code endOffset}.
   */
  @WireTag(2)
  record LogDeleted(long logId, long endOffset, List<Long> keptLogIds) implements CatalogRecord {
    public LogDeleted(long logId, long endOffset) {
      this(logId, endOffset, List.of());
    }
  }

  /**
   * Removes a log whose listed replicas are all lost and empty. This is no proof of a deletion: the catalog may have
   * been restored from before the log moved, and the later replicas then have it listed again. Needs format 2.
   */
  @WireTag(136)
  record LogUnlisted(long logId) implements CatalogRecord {}

  /** Has the next log of {@code name} start at or above {@code endOffset}. Needs format 4. */
  @WireTag(234)
  record OffsetsReserved(String name, long endOffset) implements CatalogRecord {}

  /** Changes a grant or a token. */
  @WireTag(110)
  record AccessChanged(AccessRecord record) implements CatalogRecord {}

  /**
   * Adds the metadata log itself to the catalog. The first controller writes it after the founding nodes.
   *
   * @param formatVersion the format with which the cluster begins, or 0 from release 0.1.0
   */
  @WireTag(80)
  record ClusterFounded(List<Integer> metadataVoters, int formatVersion) implements CatalogRecord {}

  /** Makes every leader report its logs to the new controller, whose epoch is the record's offset plus 1. */
  @WireTag(81)
  record ControllerStarted(int nodeId) implements CatalogRecord {}

  /** Adds or replaces a node. {@code actor} and {@code token} are those of an operator's request, or empty and 0. */
  @WireTag(82)
  record NodeChanged(NodeEntry entry, String actor, long token) implements CatalogRecord {}

  /** Sets the replicas that a log moves to, in place of any earlier target. The epoch is the record's offset plus 1. */
  @WireTag(83)
  record MoveStarted(long logId, List<Integer> voters, List<Integer> readReplicas, MoveReason reason, long timeMillis,
      String actor, long token) implements CatalogRecord {}

  /** Ends the move whose epoch is that of {@code membership}, which the log has committed. */
  @WireTag(84)
  record MoveFinished(long logId, Membership membership) implements CatalogRecord {}

  /** Says that every member reads this format, and that no node of an older release may join. */
  @WireTag(85)
  record FormatRaised(int formatVersion) implements CatalogRecord {}

  /** Gives the cluster its UUID, unless it has one. Needs format 2. */
  @WireTag(143)
  record ClusterIdentified(String clusterUuid) implements CatalogRecord {}

  /**
   * Lists a log where its leader says that it is, after a restore of the metadata log has lost its creation or a move.
   * Needs format 2.
   *
   * @param wasListed whether the catalog had the log; otherwise a concurrent deletion would be undone
   */
  @WireTag(144)
  record LogAdopted(LogDescriptor descriptor, boolean wasListed) implements CatalogRecord {}

  /** Keeps the answer to a client's request that changed nothing, so that no later attempt does. Needs format 2. */
  @WireTag(152)
  record CommandAnswered(long token, Response response) implements CatalogRecord {}

  /**
   * Raises the epochs with which later controllers fence budgets, after a restore of the metadata log has left logs
   * with higher ones. Needs format 2.
   */
  @WireTag(146)
  record FencingRaised(long epochBase) implements CatalogRecord {}

  /** Fences the changes of all earlier coordinators of Kafka groups. Needs format 4. */
  @WireTag(147)
  record KafkaCoordinatorStarted(long token) implements CatalogRecord {}

  /**
   * Adds, replaces and removes members of Kafka groups, unless another coordinator has started, or a record with a
   * higher {@code sequence} has overtaken this one. Needs format 4.
   */
  @WireTag(148)
  record KafkaMembersChanged(long coordinatorToken, long sequence, int maxGeneration, List<KafkaMember> members,
      List<String> removedIds) implements CatalogRecord {}
}
