package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A property of a cluster. A subclass overrides the events that can break it. */
abstract class Invariant {
  /** Called when a replica has started or one of its watermarks, its term or its role has changed. */
  void onReplicaChanged(CommittedLog log, @Nullable ReplicaView previous, ReplicaView current) {}

  /** Called for each entry, in order, after the task in which the first replica took it to be committed. */
  void onEntryCommitted(CommittedLog log, Entry entry) {}

  /** Called when the most advanced replica has applied commands. {@code decisions} are those they added. */
  void onRetentionChanged(CommittedLog log, RetentionView previous, RetentionView current, List<Decision> decisions) {}

  /** Called after the task in which a node sent {@code response}. */
  void onResponse(CommittedLog log, SentRequest request, Response response, ByteBuf payload) {}

  final void require(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new InvariantViolation(getClass().getSimpleName(), format.formatted(arguments), null);
    }
  }
}
