package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.BatchCondition;
import io.tidemark.protocol.model.ConditionRefusal;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * An atomic append is committed whole, in one batch, at most once, and only where its condition holds. A refusal has a
 * committed cause, and its records are never committed.
 */
public final class ConditionsHold extends Invariant {
  /** The value of a record of an atomic append, which describes that append. */
  public record Member(long appendId, int recordIndex, int recordCount, long endOffset, long keyOffset) {
    public static final Codec<Member> CODEC = Codec.of(Member.class);
  }

  /** Starts the key of each record whose value is a {@link Member}. */
  public static final String KEY_PREFIX = "atomic-";

  private record Key(long logId, String text) {}

  private final Map<Key, NavigableSet<Long>> offsetsByKey = new HashMap<>();
  private final Set<Long> committedIds = new HashSet<>();
  private final Set<Long> refusedIds = new HashSet<>();

  @Override
  void onEntryCommitted(CommittedLog log, Entry entry) {
    for (ByteBuf batch : log.getBatches(entry)) {
      List<CommittedLog.StoredRecord> records = CommittedLog.decodeRecords(batch).stream()
          .filter(record -> decodeKey(record).startsWith(KEY_PREFIX)).toList();
      while (!records.isEmpty()) {
        Member first = Member.CODEC.decode(records.getFirst().value());
        require(first.recordCount() <= records.size(), "only a part of %s is committed", first);
        checkCommitted(log, first, records.subList(0, first.recordCount()));
        records = records.subList(first.recordCount(), records.size());
      }
    }
  }

  @Override
  void onResponse(CommittedLog log, SentRequest request, Response response, ByteBuf payload) {
    if (response instanceof SessionResponse.PartlyAppended partial
        && request.message() instanceof LogRequest.ConditionalAppend append) {
      List<CommittedLog.StoredRecord> records = CommittedLog.decodeRecords(request.payload());
      for (ConditionRefusal refusal : partial.refusals()) {
        BatchCondition condition = append.conditions().get(refusal.conditionIndex());
        checkRefusal(log, refusal, condition, records.subList(condition.firstIndex(), condition.getEndIndex()));
      }
    }
  }

  private void checkCommitted(CommittedLog log, Member first, List<CommittedLog.StoredRecord> records) {
    long firstOffset = records.getFirst().offset();
    require(committedIds.add(first.appendId()), "%s is committed again at offset %s", first, firstOffset);
    require(!refusedIds.contains(first.appendId()), "%s is committed after its refusal", first);
    require(first.endOffset() == BatchCondition.NO_OFFSET || first.endOffset() == firstOffset
        || first.endOffset() == 0 && firstOffset == log.getFirstOffset(),
        "%s is committed at offset %s", first, firstOffset);
    for (CommittedLog.StoredRecord record : records) {
      Member member = Member.CODEC.decode(record.value());
      require(member.appendId() == first.appendId() && record.offset() == firstOffset + member.recordIndex(),
          "%s is committed at offset %s, within %s", member, record.offset(), first);
      Long conflictOffset = getOffsets(log, record).ceiling(first.keyOffset());
      require(first.keyOffset() == BatchCondition.NO_OFFSET || conflictOffset == null,
          "%s is committed although offset %s has its key", member, conflictOffset);
    }
    records.forEach(record -> getOffsets(log, record).add(record.offset()));
  }

  private void checkRefusal(CommittedLog log, ConditionRefusal refusal, BatchCondition condition,
      List<CommittedLog.StoredRecord> records) {
    long appendId = Member.CODEC.decode(records.getFirst().value()).appendId();
    refusedIds.add(appendId);
    require(!committedIds.contains(appendId), "append %s got %s after its commit", appendId, refusal);
    boolean hasCause = switch (refusal.reason()) {
      case KEY_CHANGED -> refusal.offset() >= condition.keyOffset()
          && records.stream().anyMatch(record -> getOffsets(log, record).contains(refusal.offset()));
      case END_DIFFERS -> refusal.offset() != condition.endOffset() && refusal.offset() <= log.getCommitOffset();
      case TOO_OLD -> condition.keyOffset() < refusal.offset();
      case BEYOND_END -> condition.keyOffset() > refusal.offset();
      case KEYS_NOT_TRACKED -> condition.keyOffset() != BatchCondition.NO_OFFSET;
      case HISTORY_DIVERGED -> refusal.offset() == Math.max(condition.endOffset(), condition.keyOffset());
    };
    require(hasCause, "%s got %s without a committed cause", condition, refusal);
  }

  private NavigableSet<Long> getOffsets(CommittedLog log, CommittedLog.StoredRecord record) {
    return offsetsByKey.computeIfAbsent(new Key(log.getLogId(), decodeKey(record)), _ -> new TreeSet<>());
  }

  private static String decodeKey(CommittedLog.StoredRecord record) {
    return new String(record.key(), StandardCharsets.ISO_8859_1);
  }
}
