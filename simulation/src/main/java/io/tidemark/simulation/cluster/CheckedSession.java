package io.tidemark.simulation.cluster;

import io.tidemark.client.AppendException;
import io.tidemark.client.internal.AsyncSession;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.simulation.invariant.RarePath;
import io.tidemark.simulation.invariant.SessionsAreExactlyOnce;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A session that gives each record a unique key, and checks each outcome against the committed log. */
public final class CheckedSession {
  private final World world;
  private final SimulatedClient client;
  private final String name;
  private final AsyncSession session;
  private final SessionsAreExactlyOnce invariant;
  private SessionsAreExactlyOnce.@Nullable Submission lastSubmission;

  CheckedSession(World world, SimulatedClient client, long logId, String name, AsyncSession session) {
    this.world = world;
    this.client = client;
    this.name = name;
    this.session = session;
    invariant = world.checker().getSessions();
    long lastNumber = session.getLastNumber();
    client.getAsyncClient().getEventLoop().execute(() -> invariant.checkLastNumber(logId, name, lastNumber));
  }

  public AsyncSession getAsyncSession() {
    return session;
  }

  /** Appends a record without a number whose value is {@code text} in UTF-8. */
  public CompletableFuture<Long> append(String text) {
    return append(LogRequest.NO_NUMBER, text.getBytes(StandardCharsets.UTF_8));
  }

  public CompletableFuture<Long> append(long number, byte[] value) {
    SessionsAreExactlyOnce.Submission submission =
        invariant.addSubmission(name, session.getSessionId(), number, lastSubmission);
    lastSubmission = submission;
    CompletableFuture<Long> result = session.append(number, client.getAsyncClient().getEventLoop().getTimeMillis(),
        submission.encodeKey(), value, List.of());
    client.handleOutcome(result, offset -> invariant.checkAcknowledged(submission, offset), failure -> {
      boolean absent = ((AppendException) failure).isDefinitelyAbsent();
      world.coverage().recordEvent(absent ? RarePath.APPEND_ABSENT : RarePath.APPEND_OUTCOME_UNKNOWN);
      if (absent) {
        invariant.checkAbsent(submission);
      }
    });
    return result;
  }
}
