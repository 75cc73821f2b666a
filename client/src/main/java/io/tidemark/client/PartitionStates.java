package io.tidemark.client;

import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A consumer's state in each partition of a log, and whether a position token names it. Each partition is verified by
 * itself, so a change that has reached some partitions leaves its token valid for the rest. A token without digests
 * names a later partition only while the consumer is as it was first registered there.
 */
record PartitionStates(String consumerName, List<PartitionStates.State> states) {
  record State(int index, Response.LogLocation partition, ConsumerResponse.StartPoint start) {
    /** Returns 0 unless the consumer or one of its shards is evicted. */
    private long getEvictionId() {
      return start.changes().map(ConsumerResponse.ConsumerChanges::lastEvictionId)
          .or(() -> start.consumer().map(ConsumerInfo::evictionDecisionId)).orElse(0L);
    }

    private boolean isChanged() {
      return start.changes().filter(changes -> changes.isTakenOver() || changes.lastEvictionId() != 0).isPresent();
    }

    /** The read epoch is a hash that includes the partition's id. Its lowest bit is constant. */
    private int computeDigest(long evictionId) {
      return (int) ((start.readEpoch() >>> 1) + evictionId);
    }
  }

  static PartitionStates queryStates(BlockingClient client, List<Response.LogLocation> partitions, String name) {
    return new PartitionStates(name,
        client.await(ConcurrentCalls.callEach(IntStream.range(0, partitions.size()).boxed().toList(),
            index -> client.async.queryLog(partitions.get(index), new Query.FindStart(name), client.timeout)
                .thenApply(response -> new State(index, partitions.get(index),
                    Failures.castResponse(response, ConsumerResponse.StartPoint.class))))));
  }

  /** Returns the {@code token} of partition 0, with the digests of all partitions if a later one needs that. */
  PositionToken extendToken(PositionToken token) {
    return states.stream().skip(1).noneMatch(State::isChanged) ? token
        : token.withPartitionDigests(states.stream().map(state -> state.computeDigest(state.getEvictionId())).toList());
  }

  /**
   * Returns the later partitions, or fails with the code CONSUMER_FENCED unless {@code token} names each that has the
   * consumer. As in a log without partitions, an eviction does not outdate the token.
   */
  List<State> verifyRemoval(PositionToken token) {
    for (State state : states) {
      if (state.start().consumer().isPresent() && !isNamed(state, token, state.getEvictionId())
          && !isNamed(state, token, 0)) {
        throw createFenced(state, "was rewound, opened or registered again");
      }
    }
    return states.subList(1, states.size());
  }

  /** Returns the later partitions with an eviction, or fails with CONSUMER_FENCED unless {@code token} names each. */
  List<State> verifyEvictions(PositionToken token) {
    List<State> evicted = states.stream().filter(state -> state.getEvictionId() != 0).toList();
    for (State state : evicted) {
      if (!isNamed(state, token, state.getEvictionId())) {
        throw createFenced(state, "is evicted");
      }
    }
    return evicted.stream().filter(state -> state.index() > 0).toList();
  }

  private boolean isNamed(State state, PositionToken token, long evictionId) {
    List<Integer> digests = token.getPartitionDigests();
    if (digests.size() == states.size()) {
      return digests.get(state.index()) == state.computeDigest(evictionId);
    }
    if (state.index() > 0 && state.start().changes().isPresent()) {
      return token.getConsumerEpoch() != 0 && evictionId == 0 && !state.start().changes().get().isTakenOver();
    }
    // Before format 4 no token has digests, and the epoch of partition 0 stands for all partitions.
    ConsumerResponse.StartPoint first = states.get(0).start();
    long epoch = token.getConsumerEpoch();
    return first.consumer().filter(consumer -> epoch == consumer.epoch() || epoch == first.readEpoch()).isPresent();
  }

  private TidemarkException createFenced(State state, String change) {
    String partitionName = state.partition().name();
    return TidemarkException.of(ErrorCode.CONSUMER_FENCED, "consumer " + Names.quote(consumerName) + " " + change
        + " in partition " + Names.quote(partitionName) + ", and the request's position token does not name that state;"
        + " check the consumer, and give the token that is issued for it and the whole log "
        + Names.quote(Partitions.getLogName(partitionName)));
  }
}
