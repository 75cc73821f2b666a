package io.tidemark.core.session;

import io.tidemark.core.Invariants;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.SequenceRanges;
import io.tidemark.protocol.model.SessionInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state of one session. */
final class Session {
  /**
   * The stored form.
   *
   * @param baseOffsets a ring indexed by sequence
   * @param deleted whether the name was deleted since, so that the session only answers its last holder
   * @param refusals those of the batches in {@code baseOffsets}
   * @param windowBatches the size of the ring, or 0 for {@link Limits#FORMAT_2_SESSION_WINDOW_BATCHES}
   */
  record Image(long sessionId, long token, String name, boolean fenced, long nextSequence, long lastNumber,
      long lastUseOffset, List<Long> baseOffsets, SequenceRanges numbers, String owner, boolean deleted,
      List<BatchRefusals> refusals, int windowBatches) {}

  static final int FIXED_HEAP_BYTES = 700;
  /** Appends add up to 20 runs to a name without a check, so it counts at least 8 from its opening. */
  private static final int MIN_NAMED_ELEMENT_COUNT = 8;
  private static final int ELEMENT_HEAP_BYTES = 64;

  private final long sessionId;
  private final long token;
  private final String name;
  private final long[] baseOffsets;
  private final int windowBatches;
  private final String owner;
  private boolean fenced;
  private boolean deleted;
  private long nextSequence;
  private long lastNumber;
  private long lastUseOffset;
  private SequenceRanges numbers;
  private List<BatchRefusals> refusals;
  /** Not part of the image; without them, the last archived number is only lower. */
  private List<SequenceRanges.Run> sampledRuns = List.of();

  /** 0 until its first use. */
  private long nameDigest;

  Session(Image image) {
    sessionId = image.sessionId();
    token = image.token();
    name = image.name();
    owner = image.owner();
    fenced = image.fenced();
    deleted = image.deleted();
    nextSequence = image.nextSequence();
    lastNumber = image.lastNumber();
    lastUseOffset = image.lastUseOffset();
    numbers = image.numbers();
    refusals = image.refusals();
    windowBatches = image.windowBatches();
    baseOffsets = new long[Math.max(windowBatches, Limits.FORMAT_2_SESSION_WINDOW_BATCHES)];
    for (int slot = 0; slot < image.baseOffsets().size(); slot++) {
      baseOffsets[slot] = image.baseOffsets().get(slot);
    }
  }

  Image toImage() {
    return new Image(sessionId, token, name, fenced, nextSequence, lastNumber, lastUseOffset,
        Arrays.stream(baseOffsets).limit(nextSequence).boxed().toList(), numbers, owner, deleted, refusals,
        windowBatches);
  }

  /** {@code archivedOffset} is 0 if nothing is archived. */
  SessionInfo toInfo(long archivedOffset) {
    return new SessionInfo(name, sessionId, owner, !fenced,
        Optional.of(lastNumber).filter(number -> number != LogRequest.NO_NUMBER),
        Stream.concat(sampledRuns.stream(), numbers.runs().stream()).filter(run -> run.lastOffset() < archivedOffset)
            .map(SequenceRanges.Run::lastNumber).max(Comparator.naturalOrder()));
  }

  /** Keeps the newest run once the previous sample is archived, because {@link #numbers} soon merges it. */
  void sampleNumbers(long archivedOffset) {
    if (!numbers.runs().isEmpty() && (sampledRuns.isEmpty() || sampledRuns.getLast().lastOffset() < archivedOffset)) {
      sampledRuns = List.of(sampledRuns.isEmpty() ? numbers.runs().getFirst() : sampledRuns.getLast(),
          numbers.runs().getLast());
    }
  }

  long getSessionId() {
    return sessionId;
  }

  int getWindowBatches() {
    return windowBatches;
  }

  long getToken() {
    return token;
  }

  String getName() {
    return name;
  }

  long getNameDigest() {
    if (nameDigest == 0) {
      nameDigest = SessionTable.computeNameDigest(name);
    }
    return nameDigest;
  }

  long getLastNumber() {
    return lastNumber;
  }

  long getLastUseOffset() {
    return lastUseOffset;
  }

  SequenceRanges getNumbers() {
    return numbers;
  }

  /** Passes the numbers on to the session that replaces this one. */
  SequenceRanges takeNumbers() {
    SequenceRanges taken = numbers;
    numbers = SequenceRanges.EMPTY;
    return taken;
  }

  /** Call it before {@link #recordBatch}. */
  void recordNumbers(long batchLastNumber, long baseOffset, int recordCount, boolean isSparse, long digest) {
    if (!name.isEmpty() && batchLastNumber > lastNumber) {
      long firstNumber = isSparse ? lastNumber + 1 : batchLastNumber - recordCount + 1;
      numbers = numbers.withBatch(lastNumber, new SequenceRanges.Run(firstNumber, batchLastNumber, baseOffset,
          baseOffset + recordCount - 1, digest, isSparse, nextSequence == 0));
    }
  }

  int countRefusals() {
    int count = 0;
    for (BatchRefusals batch : refusals) {
      count += batch.refusals().size();
    }
    return count;
  }

  /**
   * Forgets the refusals of the oldest batches, until at least {@code count} are gone or none is left. Such a batch
   * keeps an empty list, because its retry must not be answered as stored. Returns how many were forgotten.
   */
  int forgetRefusals(int count) {
    int forgottenCount = 0;
    List<BatchRefusals> kept = new ArrayList<>(refusals.size());
    for (BatchRefusals batch : refusals) {
      boolean isForgotten = forgottenCount < count;
      forgottenCount += isForgotten ? batch.refusals().size() : 0;
      kept.add(isForgotten ? new BatchRefusals(sessionId, batch.sequence(), batch.isComplete(), List.of()) : batch);
    }
    refusals = List.copyOf(kept);
    return forgottenCount;
  }

  /** Returns about the heap of the session and its entries in the table, without the refused conditions. */
  long estimateHeapBytes() {
    return FIXED_HEAP_BYTES + 2L * (name.length() + owner.length())
        + (long) ELEMENT_HEAP_BYTES * Math.max(name.isEmpty() ? 0 : MIN_NAMED_ELEMENT_COUNT,
            numbers.runs().size() + refusals.size());
  }

  boolean isFenced() {
    return fenced;
  }

  boolean isDeleted() {
    return deleted;
  }

  void markDeleted() {
    fenced = true;
    deleted = true;
    numbers = SequenceRanges.EMPTY;
  }

  void fence() {
    fenced = true;
  }

  /** Returns the answer to a batch that must not be stored, or null for the session's next batch. */
  @Nullable
  Response checkBatch(LogRequest.Append append) {
    long sequence = append.sequence();
    if (sequence < nextSequence) {
      return sequence >= 0 && nextSequence - sequence <= baseOffsets.length
          ? repeatResponse(sequence)
          : Failure.of(ErrorCode.OUTCOME_UNKNOWN, "batch " + sequence + " of session " + sessionId
              + " is older than the last " + baseOffsets.length + " batches, whose offsets the log remembers");
    }
    if (deleted) {
      return Failure.of(ErrorCode.SESSION_FENCED, "session " + Names.quote(name) + " was deleted with its numbers;"
          + " the record was not stored. See 'tidemark retention decisions' for the reason");
    }
    if (fenced) {
      return Failure.of(ErrorCode.SESSION_FENCED, "session " + Names.quote(name) + " was closed, or reopened by another"
          + " client; the record was not stored. Reopen the session only if this client is its rightful holder");
    }
    if (sequence > nextSequence) {
      return Failure.of(ErrorCode.SEQUENCE_GAP,
          "session " + sessionId + " expects batch " + nextSequence + ", not " + sequence + "; resend from there");
    }
    if (append.lastNumber() != LogRequest.NO_NUMBER
        && (append.firstNumber() <= lastNumber || append.lastNumber() < append.firstNumber())) {
      return Failure.of(ErrorCode.INVALID_ARGUMENT, "record numbers " + append.firstNumber() + " to "
          + append.lastNumber() + " must increase, and exceed the session's last number " + lastNumber);
    }
    return null;
  }

  void recordBatch(long sequence, long batchLastNumber, long baseOffset) {
    Invariants.checkInvariant(sequence == nextSequence && !fenced, "session %s cannot take batch %s", sessionId,
        sequence);
    baseOffsets[(int) (nextSequence++ % baseOffsets.length)] = baseOffset;
    lastNumber = Math.max(lastNumber, batchLastNumber);
    lastUseOffset = baseOffset;
    if (!refusals.isEmpty()) {
      skipRefusedBatches();
    }
  }

  /** An entry's refusals are recorded before its batches, so {@code batch} may be ahead of the next sequence. */
  void recordRefusals(BatchRefusals batch, long entryOffset) {
    Invariants.checkInvariant(batch.sequence() >= nextSequence && !fenced, "session %s cannot refuse batch %s",
        sessionId, batch.sequence());
    refusals = Stream.concat(refusals.stream(), Stream.of(batch)).toList();
    // The leader records them between the batches, and must reach the same value.
    lastUseOffset = Math.max(lastUseOffset, entryOffset);
    skipRefusedBatches();
  }

  private void skipRefusedBatches() {
    while (findRefusals(nextSequence).filter(BatchRefusals::isComplete).isPresent()) {
      baseOffsets[(int) (nextSequence++ % baseOffsets.length)] = 0;
    }
    refusals = refusals.stream().filter(batch -> nextSequence - batch.sequence() <= baseOffsets.length).toList();
  }

  private Optional<BatchRefusals> findRefusals(long sequence) {
    return refusals.stream().filter(batch -> batch.sequence() == sequence).findFirst();
  }

  private Response repeatResponse(long sequence) {
    long baseOffset = baseOffsets[(int) (sequence % baseOffsets.length)];
    return findRefusals(sequence)
        .<Response>map(batch -> batch.refusals().isEmpty()
            ? Failure.of(ErrorCode.OUTCOME_UNKNOWN, "some conditions of batch " + sequence + " of session " + sessionId
                + " were refused, and the log no longer remembers which; read it to find the stored records")
            : new SessionResponse.PartlyAppended(baseOffset, batch.refusals()))
        .orElseGet(() -> new SessionResponse.Appended(baseOffset));
  }
}
