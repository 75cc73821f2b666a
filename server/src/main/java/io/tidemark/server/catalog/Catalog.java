package io.tidemark.server.catalog;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.state.CommandDeduplicationTable;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeState;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The nodes and logs that exist after a prefix of the metadata log. A record that contradicts the catalog is ignored,
 * so every host of a log is a node of the catalog that has not been removed.
 */
public final class Catalog {
  /** A whole catalog, for snapshots. Its encoding is a disk format. */
  public record Image(long nextOffset, long controllerEpoch, List<NodeEntry> nodes, List<LogMetadata> logs,
      int formatVersion, String clusterUuid, List<Long> deletedLogIds, CommandDeduplicationTable.Image commands,
      long epochBase,
      Map<String, Long> endOffsetsByName, int reservedIdCount, KafkaMembership.Image kafkaMembership,
      long forgottenEndOffset) {}

  /** The ids of the nodes and logs that were added, changed or removed. */
  public record Changes(Set<Integer> nodeIds, Set<Long> logIds) {
    Changes() {
      this(new LinkedHashSet<>(), new LinkedHashSet<>());
    }
  }

  /** A node that misses more deletions keeps the files of the earlier ones, and reports them. */
  private static final int MAX_DELETED_COUNT = 16_384;
  private static final int MAX_DELETED_NAME_COUNT = 65_536;
  /** Puts an adopted log's version above those that clients have from the lost records, which follow its epoch. */
  private static final long ADOPTION_VERSION_STEP = 1 << 20;
  private static final int REMEMBERED_COMMAND_COUNT = 1024;
  /** The record count that is assumed for a log whose replicas are all lost: 21 years of 150,000 records a second. */
  public static final long LOST_RECORD_COUNT = 100_000_000_000_000L;

  private final CommandDeduplicationTable commands = new CommandDeduplicationTable(REMEMBERED_COMMAND_COUNT);
  private final Map<Integer, NodeEntry> nodesById = new TreeMap<>();
  /** The same entries, since every record about a log looks up each of its hosts twice. */
  private final Map<Integer, NodeEntry> nodeIndex = new HashMap<>();
  private final Map<Integer, Integer> replicaCountsByNodeId = new HashMap<>();
  private final NavigableMap<Long, LogMetadata> logsById = new TreeMap<>();
  /** By the name without a partition index, and then by that index. */
  private final Map<String, NavigableMap<Integer, LogMetadata>> partitionsByName = new HashMap<>();
  private final SequencedSet<Long> deletedLogIds = new LinkedHashSet<>();
  /** The highest end offset of the removed logs of each name, if it is positive. Empty before format 3. */
  private final Map<String, Long> endOffsetsByName = new TreeMap<>();
  private final SharedValues sharedValues = new SharedValues();
  private final KafkaMembership kafkaMembership = new KafkaMembership();
  private String clusterUuid = "";
  private volatile long nextOffset;
  private long controllerEpoch;
  private long epochBase;
  private int reservedIdCount;
  /** The highest end offset that has left {@link #endOffsetsByName}. It stands for every name that is not there. */
  private long forgottenEndOffset;
  private int formatVersion = FormatVersion.V1;
  private Changes changes = new Changes();

  public long getNextOffset() {
    return nextOffset;
  }

  /** Returns a number that grows with every start of a controller. */
  public long getControllerEpoch() {
    return controllerEpoch;
  }

  /** Returns what a controller adds to its epoch to fence budgets: 0, unless the metadata log was restored. */
  public long getEpochBase() {
    return epochBase;
  }

  /** Returns the cluster's format, by whose rules the next record is applied. */
  public int getFormatVersion() {
    return formatVersion;
  }

  /** Returns the random id of the cluster, or an empty string until it has one. */
  public String getClusterUuid() {
    return clusterUuid;
  }

  /** Returns the answers to clients' requests. That of a creation is added when its log is deleted. */
  public CommandDeduplicationTable getCommands() {
    return commands;
  }

  public KafkaMembership getKafkaMembership() {
    return kafkaMembership;
  }

  /** Returns the number of nodes, logs, names of removed logs and members of Kafka groups. */
  public int getEntryCount() {
    return nodesById.size() + logsById.size() + endOffsetsByName.size() + kafkaMembership.getMembersById().size();
  }

  /** Returns the nodes in the order of their ids, removed ones included. */
  public Collection<NodeEntry> getNodes() {
    return Collections.unmodifiableCollection(nodesById.values());
  }

  public Optional<NodeEntry> findNode(int nodeId) {
    return Optional.ofNullable(nodeIndex.get(nodeId));
  }

  /** Returns the number of logs that the node hosts, those that move to or from it included. */
  public int getReplicaCount(int nodeId) {
    return replicaCountsByNodeId.getOrDefault(nodeId, 0);
  }

  /** Returns the logs in the order of their ids, the metadata log included. */
  public Collection<LogMetadata> getLogs() {
    return Collections.unmodifiableCollection(logsById.values());
  }

  /** Returns the logs from an id on, in the order of their ids. */
  public Stream<LogMetadata> streamLogsFrom(long logId) {
    return logsById.tailMap(logId, true).values().stream();
  }

  /** Returns the log or partition that has exactly this name. */
  public Optional<LogMetadata> findByName(String name) {
    return Optional.ofNullable(getPartitions(name).get(Partitions.findIndex(name).orElse(0)))
        .filter(log -> log.getName().equals(name));
  }

  /** Returns the partitions of the log that {@code name} names or is part of. An unpartitioned log is its only one. */
  public List<LogMetadata> listPartitions(String name) {
    return List.copyOf(getPartitions(name).values());
  }

  /** Returns the first of {@link #listPartitions}. */
  public Optional<LogMetadata> findFirstPartition(String name) {
    return Optional.ofNullable(getPartitions(name).firstEntry()).map(Map.Entry::getValue);
  }

  /** Returns whether another log has the name that the log or partition with {@code logId} needs. */
  public boolean isNameTaken(String name, long logId) {
    return findFirstPartition(name)
        .filter(other -> other.getFirstPartitionId() != logId - Partitions.findIndex(name).orElse(0)).isPresent();
  }

  /** Returns whether no later record can create a log with this id. */
  public boolean isCreationApplied(long logId) {
    return LogDescriptor.getCreationVersion(logId) <= nextOffset - reservedIdCount;
  }

  public Optional<LogMetadata> findById(long logId) {
    return Optional.ofNullable(logsById.get(logId));
  }

  /** Returns whether the log is not listed, and will not be created by a later record. It may yet be adopted. */
  public boolean isAbsent(long logId) {
    return logId != LogDescriptor.METADATA_LOG_ID && isCreationApplied(logId) && !logsById.containsKey(logId);
  }

  /** Returns whether a record has deleted the log. Absence is no proof of that, since this catalog may be restored. */
  public boolean isDeleted(long logId) {
    return deletedLogIds.contains(logId);
  }

  /** Returns whether the catalog lacks the log, or a move that led to this committed membership. */
  public boolean isBehind(long logId, Membership committed) {
    LogMetadata log = logsById.get(logId);
    if (log == null) {
      return !committed.joint();
    }
    return !committed.isChanging() && committed.isNewerThan(log.descriptor().membership())
        && (log.move().isEmpty() || committed.epoch() > log.version()
            || !log.listHosts().containsAll(committed.listMembers()));
  }

  /** Returns what has changed since the last call. */
  public Changes takeChanges() {
    Changes taken = changes;
    changes = new Changes();
    return taken;
  }

  public Image createImage() {
    return new Image(nextOffset, controllerEpoch, List.copyOf(nodesById.values()), List.copyOf(logsById.values()),
        formatVersion, clusterUuid, List.copyOf(deletedLogIds), commands.createImage(), epochBase,
        new TreeMap<>(endOffsetsByName), reservedIdCount, kafkaMembership.createImage(), forgottenEndOffset);
  }

  /** Replaces the whole content. */
  public void restoreImage(Image image) {
    List.copyOf(logsById.keySet()).forEach(this::removeLog);
    changes.nodeIds().addAll(nodesById.keySet());
    nodesById.clear();
    nodeIndex.clear();
    image.nodes().forEach(this::putNode);
    formatVersion = FormatVersion.fromField(image.formatVersion());
    image.logs().forEach(this::putLog);
    nextOffset = image.nextOffset();
    controllerEpoch = image.controllerEpoch();
    epochBase = image.epochBase();
    reservedIdCount = image.reservedIdCount();
    clusterUuid = image.clusterUuid();
    forgottenEndOffset = image.forgottenEndOffset();
    endOffsetsByName.clear();
    endOffsetsByName.putAll(image.endOffsetsByName());
    deletedLogIds.clear();
    deletedLogIds.addAll(image.deletedLogIds());
    if (image.formatVersion() == 0) {
      // Release 0.1.0 listed no deletions. Its ids were record versions, and only a deletion removed a log.
      LongStream.rangeClosed(Math.max(1, nextOffset - MAX_DELETED_COUNT + 1), nextOffset)
          .filter(this::isAbsent).forEach(deletedLogIds::add);
    }
    commands.restoreImage(image.commands());
    kafkaMembership.restoreImage(image.kafkaMembership());
  }

  public void applyRecord(CatalogRecord record) {
    long version = nextOffset + 1;
    nextOffset = version;
    reservedIdCount = switch (record) {
      case CatalogRecord.LogIdReserved _ -> reservedIdCount + 1;
      case CatalogRecord.PartitionsCreated _,CatalogRecord.ControllerStarted _ -> 0;
      // The record of another node may be among the reservations. It creates no log, so its offset is free too.
      default -> reservedIdCount == 0 ? 0 : reservedIdCount + 1;
    };
    switch (record) {
      case CatalogRecord.PartitionsCreated creation -> createPartitions(creation, version);
      case CatalogRecord.LogCreated creation -> createLog(new LogDescriptor(
          version + (formatVersion >= FormatVersion.V2 ? creation.idBase() : 0), creation.name(),
          Membership.createInitial(creation.voters()), creation.settings(), creation.budgetBytes(),
          chooseFirstOffset(creation.name(), creation.firstOffset())), creation.token(), creation.foundingNonces());
      case CatalogRecord.ClusterFounded founding -> {
        formatVersion = Math.max(formatVersion, founding.formatVersion());
        createLog(MetadataLogDefinition.createDescriptor(Membership.createInitial(founding.metadataVoters())), 0,
            List.of());
      }
      case CatalogRecord.LogDeleted deletion -> {
        if (deletion.logId() != LogDescriptor.METADATA_LOG_ID) {
          findById(deletion.logId()).ifPresent(log -> {
            commands.cacheResponse(log.token(), Response.DONE, version);
            recordEndOffset(log, Math.max(deletion.endOffset(), log.descriptor().firstOffset()));
            listPartitions(log.getName()).forEach(partition -> deleteLog(partition.getLogId()));
            if (formatVersion >= FormatVersion.V4) {
              // After a restore, a partition is unlisted until it has a leader.
              LongStream.range(0, log.descriptor().partitionCount())
                  .map(partition -> log.getFirstPartitionId() + partition)
                  .filter(logId -> !deletion.keptLogIds().contains(logId)).forEach(this::deleteLog);
            }
          });
          deleteLog(deletion.logId());
        }
      }
      case CatalogRecord.LogUnlisted unlisting -> findById(unlisting.logId())
          .filter(log -> log.getLogId() != LogDescriptor.METADATA_LOG_ID).ifPresent(log -> {
            commands.cacheResponse(log.token(), Response.DONE, version);
            recordEndOffset(log, log.descriptor().firstOffset() + LOST_RECORD_COUNT);
            removeLog(log.getLogId());
            changes.logIds().add(log.getLogId());
          });
      case CatalogRecord.OffsetsReserved reservation -> reserveOffsets(reservation.name(), reservation.endOffset());
      case CatalogRecord.LogIdReserved _ -> {
        // It is counted above.
      }
      case CatalogRecord.AccessChanged _ -> {
        // The access store applies it.
      }
      case CatalogRecord.ControllerStarted _ -> controllerEpoch = version;
      case CatalogRecord.FormatRaised raise -> {
        formatVersion = Math.max(formatVersion, raise.formatVersion());
        updateReferenceCapacities(_ -> true);
      }
      case CatalogRecord.ClusterIdentified identity ->
          clusterUuid = clusterUuid.isEmpty() ? identity.clusterUuid() : clusterUuid;
      case CatalogRecord.FencingRaised raise -> epochBase = Math.max(epochBase, raise.epochBase());
      case CatalogRecord.KafkaCoordinatorStarted start -> kafkaMembership.startCoordinator(start.token());
      case CatalogRecord.KafkaMembersChanged change -> kafkaMembership.applyChange(change);
      case CatalogRecord.LogAdopted adoption -> adoptLog(adoption, version);
      case CatalogRecord.NodeChanged change -> {
        commands.cacheResponse(change.token(), Response.DONE, version);
        changeNode(change.entry());
      }
      case CatalogRecord.MoveStarted start -> {
        commands.cacheResponse(start.token(), Response.DONE, version);
        findById(start.logId()).filter(_ -> isValidPlacement(start.voters(), start.readReplicas()))
            .ifPresent(log -> putLog(log.withMove(start, log.computeNextVersion(version))));
      }
      case CatalogRecord.CommandAnswered answer -> commands.cacheResponse(answer.token(), answer.response(), version);
      case CatalogRecord.MoveFinished finish -> findById(finish.logId())
          .filter(log -> isEndOfMove(log, finish.membership()))
          .ifPresent(log -> putLog(log.withMembership(finish.membership(), log.computeNextVersion(version))));
    }
  }

  /** Returns whether the nodes are distinct members of the cluster, and neither too few nor too many. */
  public boolean isValidPlacement(List<Integer> voters, List<Integer> readReplicas) {
    return !voters.isEmpty() && voters.size() <= Membership.MAX_VOTER_COUNT
        && readReplicas.size() <= Membership.MAX_READ_REPLICA_COUNT
        && Stream.concat(voters.stream(), readReplicas.stream()).distinct()
            .filter(nodeId -> findNode(nodeId).filter(node -> node.state() != NodeState.REMOVED).isPresent())
            .count() == voters.size() + readReplicas.size();
  }

  private static boolean isEndOfMove(LogMetadata log, Membership membership) {
    return log.move().isPresent() && membership.epoch() == log.version() && !membership.isChanging()
        && membership.voters().equals(log.getTargetVoters())
        && membership.readReplicas().equals(log.getTargetReadReplicas());
  }

  private void createPartitions(CatalogRecord.PartitionsCreated creation, long version) {
    List<CatalogRecord.Placement> placements = creation.placements();
    if (partitionsByName.containsKey(creation.name())
        || !placements.stream().allMatch(placement -> isValidPlacement(placement.voters(), List.of()))) {
      return;
    }
    long firstId = creation.idBase() + version - placements.size() + 1;
    long firstOffset = chooseFirstOffset(creation.name(), creation.firstOffset());
    for (int index = 0; index < placements.size(); index++) {
      CatalogRecord.Placement placement = placements.get(index);
      var descriptor = new LogDescriptor(firstId + index, Partitions.formatName(creation.name(), index),
          Membership.createInitial(placement.voters()), creation.settings(), placement.budgetBytes(), firstOffset,
          placements.size());
      putLog(new LogMetadata(descriptor, creation.token(), placement.selectNonces(creation.noncesByNodeId()), 0,
          Optional.empty(), 0));
    }
  }

  private NavigableMap<Integer, LogMetadata> getPartitions(String name) {
    return partitionsByName.getOrDefault(Partitions.getLogName(name), Collections.emptyNavigableMap());
  }

  private void createLog(LogDescriptor descriptor, long token, List<Long> foundingNonces) {
    if (!partitionsByName.containsKey(descriptor.name()) && isValidPlacement(descriptor.voters(), List.of())) {
      putLog(new LogMetadata(descriptor, token, foundingNonces, 0, Optional.empty(), 0));
    }
  }

  /** Returns the offset at which a new log of {@code name} starts. */
  public long chooseFirstOffset(String name, Optional<Long> requestedOffset) {
    return formatVersion < FormatVersion.V3
        ? 0
        : requestedOffset.orElse(endOffsetsByName.getOrDefault(name, forgottenEndOffset));
  }

  private void recordEndOffset(LogMetadata log, long endOffset) {
    if (formatVersion >= FormatVersion.V3 && endOffset > 0) {
      reserveOffsets(Partitions.getLogName(log.getName()), endOffset);
    }
  }

  /** Beyond the limit, the names with the lowest ends are forgotten, which raises new logs' first offsets least. */
  private void reserveOffsets(String name, long endOffset) {
    if (endOffset > forgottenEndOffset) {
      endOffsetsByName.merge(name, endOffset, Math::max);
    }
    if (formatVersion >= FormatVersion.V4 && endOffsetsByName.size() > MAX_DELETED_NAME_COUNT) {
      long[] endOffsets = endOffsetsByName.values().stream().mapToLong(Long::longValue).sorted().toArray();
      forgottenEndOffset = endOffsets[endOffsets.length - MAX_DELETED_NAME_COUNT / 4 * 3];
      endOffsetsByName.values().removeIf(offset -> offset <= forgottenEndOffset);
    }
  }

  private void deleteLog(long logId) {
    removeLog(logId);
    changes.logIds().add(logId);
    deletedLogIds.add(logId);
    if (deletedLogIds.size() > MAX_DELETED_COUNT) {
      deletedLogIds.removeFirst();
    }
  }

  private void adoptLog(CatalogRecord.LogAdopted adoption, long version) {
    LogDescriptor descriptor = adoption.descriptor();
    Membership membership = descriptor.membership();
    LogMetadata listed = logsById.get(descriptor.logId());
    if (adoption.wasListed() == (listed != null) && Objects.equals(findByName(descriptor.name()).orElse(null), listed)
        && !isNameTaken(descriptor.name(), descriptor.logId())
        && !(formatVersion >= FormatVersion.V4 && isDeleted(descriptor.logId()))
        && isBehind(descriptor.logId(), membership) && isValidPlacement(membership.listMembers(Membership.Role.VOTER),
            membership.listMembers(Membership.Role.READ_REPLICA))) {
      long newVersion = Math.max(version, membership.epoch() + ADOPTION_VERSION_STEP);
      putLog(listed == null
          ? new LogMetadata(descriptor, 0, List.of(), newVersion, Optional.empty(), 0)
          : listed.withMembership(membership, listed.computeNextVersion(newVersion)));
    }
  }

  private void changeNode(NodeEntry entry) {
    boolean wasRemoved = findNode(entry.getNodeId()).filter(node -> node.state() == NodeState.REMOVED).isPresent();
    if (!wasRemoved && (entry.state() != NodeState.REMOVED || getReplicaCount(entry.getNodeId()) == 0)) {
      long previousBytes = findNode(entry.getNodeId()).map(NodeEntry::capacityBytes).orElse(0L);
      putNode(entry);
      if (entry.capacityBytes() != previousBytes && getReplicaCount(entry.getNodeId()) > 0) {
        updateReferenceCapacities(log -> log.descriptor().voters().contains(entry.getNodeId()));
      }
    }
  }

  private void putNode(NodeEntry entry) {
    nodesById.put(entry.getNodeId(), entry);
    nodeIndex.put(entry.getNodeId(), entry);
    changes.nodeIds().add(entry.getNodeId());
  }

  private void updateReferenceCapacities(Predicate<LogMetadata> filter) {
    getLogs().stream().filter(filter).filter(log -> !addVoterCapacities(log).equals(log)).toList()
        .forEach(this::putLog);
  }

  private LogMetadata addVoterCapacities(LogMetadata log) {
    return formatVersion < FormatVersion.V2
        ? log
        : log.withVoterCapacities(log.descriptor().voters().stream().flatMap(nodeId -> findNode(nodeId).stream())
            .mapToLong(NodeEntry::capacityBytes));
  }

  private void putLog(LogMetadata changed) {
    LogMetadata log = sharedValues.shareValues(addVoterCapacities(changed));
    removeLog(log.getLogId());
    logsById.put(log.getLogId(), log);
    partitionsByName.computeIfAbsent(Partitions.getLogName(log.getName()), _ -> new TreeMap<>())
        .put(Partitions.findIndex(log.getName()).orElse(0), log);
    log.listHosts().forEach(nodeId -> replicaCountsByNodeId.merge(nodeId, 1, Integer::sum));
    changes.logIds().add(log.getLogId());
  }

  private void removeLog(long logId) {
    LogMetadata log = logsById.remove(logId);
    if (log != null) {
      partitionsByName.computeIfPresent(Partitions.getLogName(log.getName()), (_, partitions) -> {
        partitions.remove(Partitions.findIndex(log.getName()).orElse(0));
        return partitions.isEmpty() ? null : partitions;
      });
      log.listHosts().forEach(nodeId -> replicaCountsByNodeId.merge(nodeId, -1, Integer::sum));
      changes.logIds().add(logId);
    }
  }
}
