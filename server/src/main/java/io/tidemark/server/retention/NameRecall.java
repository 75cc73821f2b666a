package io.tidemark.server.retention;

import io.tidemark.core.retention.DecisionLog;
import io.tidemark.core.retention.ForgottenNames;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.model.Decision;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaAccess;
import java.util.concurrent.TimeUnit;

/**
 * Before the first registration in format 4, finds in the decision records the unregistered names that format 3 has
 * forgotten, and commits them. Without that, every new name would count as registered again.
 */
final class NameRecall {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  /** The time for which the whole scan waits for unreadable pages. Later ones are skipped, like those that expired. */
  private static final long PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ReplicaAccess replica;
  private final DecisionQueries decisions;
  private boolean isRunning;
  private long remainingNanos;

  NameRecall(ReplicaAccess replica, DecisionQueries decisions) {
    this.replica = replica;
    this.decisions = decisions;
  }

  /** Returns whether it has asked the sender of a registration to retry. */
  boolean deferRegistration(LogRequest.Control request, Responder responder) {
    if (!(request.command() instanceof ConsumerCommand.RegisterConsumer) || replica.findReadyLeader() == null
        || !ForgottenNames.needsRecall(replica.getState(), replica.context().nodeDirectory().getClusterFormat())) {
      return false;
    }
    responder.respond(Failure.of(ErrorCode.OVERLOADED, "log '" + replica.context().descriptor().name()
        + "' is reading the names of its former consumers after an upgrade; retry the registration"));
    if (!isRunning) {
      isRunning = true;
      remainingNanos = PAGE_TIMEOUT_NANOS;
      readPage(1, new ForgottenNames());
    }
    return true;
  }

  private void readPage(long fromId, ForgottenNames names) {
    decisions.listDecisions(fromId, (response, _) -> addPage(fromId, names, response));
  }

  private void addPage(long fromId, ForgottenNames names, Response response) {
    if (response instanceof RetentionResponse.DecisionList(var page)) {
      page.stream().filter(decision -> decision.type() == Decision.Type.UNREGISTRATION)
          .forEach(decision -> names.addName(decision.subject()));
      if (page.isEmpty()) {
        replica.proposeCommand(names.createRecallCommand(), _ -> isRunning = false);
      } else {
        replica.scheduleTask(0, () -> readPage(page.getLast().decisionId() + 1, names));
      }
    } else if (remainingNanos > 0) {
      remainingNanos -= RETRY_DELAY_NANOS;
      replica.scheduleTask(RETRY_DELAY_NANOS, () -> readPage(fromId, names));
    } else {
      long nextId = (DecisionLog.findPageIndex(fromId) + 1) * DecisionLog.DECISIONS_PER_PAGE + 1;
      replica.scheduleTask(0, () -> readPage(nextId, names));
    }
  }
}
