package io.tidemark.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.message.LogRequest;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProposalQueueTest {
  private static final int LARGE_BYTES = 1 << 20;
  private static final byte[] PAYLOAD = new byte[LARGE_BYTES];
  private static final Proposal COMMAND = new Proposal.Control(null, EntryType.LEADER_COMMAND, new byte[8], _ -> {});

  private final ProposalQueue queue = new ProposalQueue();
  private long nextSequence;

  @Test
  void givesSessionsEqualBytesWhateverTheirBatchSizes() {
    List<Proposal> large = addBatches(1, 8, LARGE_BYTES, 0);
    List<Proposal> small = addBatches(2, 32, LARGE_BYTES / 4, 0);

    List<Proposal> served = Stream.generate(queue::removeNext).limit(20).toList();

    assertThat(served).containsSubsequence(large.subList(0, 4)).containsSubsequence(small.subList(0, 16));
  }

  @Test
  void servesACommandAndANewSessionBeforeABacklog() {
    addBatches(1, 8, LARGE_BYTES, 0);
    queue.removeNext();
    queue.offerProposal(COMMAND, 0);
    Proposal other = addBatches(2, 1, 100, 0).getFirst();

    assertThat(List.of(queue.removeNext(), queue.removeNext())).containsExactly(COMMAND, other);
  }

  /** Each busy session sends its next batch once the previous one is served. */
  @Test
  void servesASmallBatchBeforeARoundOfLargeOnes() {
    LongStream.rangeClosed(1, 150).forEach(sessionId -> addBatches(sessionId, 1, 100_000, 0));
    for (int step = 0; step < 1000; step++) {
      Proposal quiet = addBatches(0, 1, 100, 0).getFirst();
      int earlierCount = 0;
      for (Proposal next = queue.removeNext(); !next.equals(quiet); next = queue.removeNext()) {
        addBatches(((Proposal.Batch) next).append().sessionId(), 1, 100_000, 0);
        earlierCount++;
      }
      assertThat(earlierCount).isLessThan(10);
      addBatches(((Proposal.Batch) queue.removeNext()).append().sessionId(), 1, 100_000, 0);
    }
  }

  @Test
  void servesALongLivedSessionBesideSessionsOfOneBatch() {
    List<Proposal> longLived = addBatches(0, 5, 1000, 0);
    LongStream.rangeClosed(1, 10).forEach(sessionId -> addBatches(sessionId, 1, 1000, 0));
    List<Proposal> served = LongStream.range(11, 111).mapToObj(sessionId -> {
      addBatches(sessionId, 1, 1000, 0);
      return queue.removeNext();
    }).toList();

    assertThat(served).containsSubsequence(longLived);
  }

  @Test
  void keepsRoomForCommandsAndForTheFirstBatchOfASession() {
    addBatches(1, ProposalQueue.SHARED_BYTES / LARGE_BYTES, LARGE_BYTES, 0);

    assertThat(queue.offerProposal(createBatch(1, 100), 0)).isFalse();
    assertThat(queue.offerProposal(createBatch(2, 100), 0)).isTrue();
    assertThat(queue.offerProposal(COMMAND, 0)).isTrue();
  }

  @Test
  void removesLateBatchesAndTheirSuccessorsButNotTheNextTwoOfASession() {
    long nowNanos = ProposalQueue.MAX_WAIT_NANOS;
    List<Proposal> late = addBatches(1, 3, 100, 0);
    Proposal successor = addBatches(1, 1, 100, nowNanos).getFirst();
    addBatches(2, 3, 100, nowNanos);

    assertThat(queue.removeExcessBatches(100, nowNanos)).containsExactly(late.getLast(), successor);
    assertThat(queue.removeNext()).isEqualTo(late.getFirst());
  }

  @Test
  void keepsLateBatchesWithinTheCredit() {
    addBatches(1, 10, 1000, 0);
    assertThat(queue.removeExcessBatches(10_000, ProposalQueue.MAX_WAIT_NANOS)).isEmpty();
  }

  private List<Proposal> addBatches(long sessionId, int batchCount, int sizeBytes, long nowNanos) {
    List<Proposal> batches = Stream.generate(() -> createBatch(sessionId, sizeBytes)).limit(batchCount).toList();
    batches.forEach(batch -> assertThat(queue.offerProposal(batch, nowNanos)).isTrue());
    return batches;
  }

  private Proposal createBatch(long sessionId, int sizeBytes) {
    var append = new LogRequest.Append(1, sessionId, nextSequence++, LogRequest.NO_NUMBER, LogRequest.NO_NUMBER, 0, 0,
        List.of(), false);
    return new Proposal.Batch(append, Unpooled.wrappedBuffer(PAYLOAD, 0, sizeBytes), sizeBytes, _ -> {});
  }
}
