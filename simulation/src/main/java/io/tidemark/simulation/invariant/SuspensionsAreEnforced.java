package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import java.util.HashMap;
import java.util.Map;

/**
 * A Kafka reader's commit that was sent during a suspension succeeds only after a resumption. The workload gives the
 * id of the suspension that it has seen, or 0, as the commit's metadata.
 */
final class SuspensionsAreEnforced extends Invariant {
  private static final Codec<LogRequest.Control> CONTROL_CODEC = Codec.of(LogRequest.Control.class);

  private record ConsumerKey(CommittedLog log, String name) {}

  private final Map<ConsumerKey, Long> maxResumedIds = new HashMap<>();

  @Override
  void onEntryCommitted(CommittedLog log, Entry entry) {
    if (entry.header().type() == EntryType.CLIENT_COMMAND
        && CONTROL_CODEC.decode(entry.slicePayload()).command() instanceof ConsumerCommand.ResumeConsumer resume) {
      maxResumedIds.merge(new ConsumerKey(log, resume.name()), resume.suspensionId(), Math::max);
    }
  }

  @Override
  void onResponse(CommittedLog log, SentRequest request, Response response, ByteBuf payload) {
    if (response instanceof Response.Done && request.message() instanceof LogRequest.Control control
        && control.command() instanceof ConsumerCommand.Checkpoint checkpoint) {
      checkpoint.kafkaCommit().ifPresent(commit -> require(
          Long.parseLong(commit.metadata()) <= maxResumedIds.getOrDefault(new ConsumerKey(log, checkpoint.name()), 0L),
          "%s succeeded during a suspension", checkpoint));
    }
  }
}
