package io.tidemark.simulation.workload;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.invariant.InvariantViolation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Creates and deletes further logs, appends to them, and checks that the list of logs reflects what it was told. */
final class LogAdministrator extends Actor {
  private static final List<String> LOG_NAMES = List.of("first", "second");

  private final Set<Long> deletedLogIds = new TreeSet<>();
  /** The logs that were created and that no request has tried to delete. */
  private final Set<Long> keptLogIds = new TreeSet<>();
  private final Map<String, Long> lastLogIdsByName = new TreeMap<>();

  LogAdministrator(WorkloadContext context) {
    super(context);
    keptLogIds.add(context.log().logId());
  }

  @Override
  void start() {
    continueAfter(callAnyNode(new NodeRequest.ListLogs()), response -> {
      List<Response.LogLocation> logs = ((Response.LogList) response).logs();
      List<Long> logIds = logs.stream().map(Response.LogLocation::logId).toList();
      if (!logIds.containsAll(keptLogIds) || !Collections.disjoint(logIds, deletedLogIds)) {
        throw new InvariantViolation("CatalogIsCurrent", "the cluster lists the logs " + logIds + ", but " + keptLogIds
            + " were created and " + deletedLogIds + " deleted", null);
      }
      String name = random.drawElement(LOG_NAMES);
      logs.stream().filter(log -> log.name().equals(name)).findAny().ifPresentOrElse(this::useLog,
          () -> createLog(name));
    });
  }

  private void createLog(String name) {
    Map<String, String> settings = random.nextBoolean() ? Map.of() : Map.of("max-bytes", random.nextInt(1, 4) + "MiB");
    continueAfter(client.getAsyncClient().createLog(name, settings, getTimeout()), log -> {
      keptLogIds.add(log.logId());
      scheduleStep(this::start);
    });
  }

  private void checkFirstOffset(Response.LogLocation log) {
    Long previousId = lastLogIdsByName.put(log.name(), log.logId());
    if (previousId == null || previousId != log.logId()) {
      long expectedOffset = previousId == null ? 0 : context.cluster().getCommittedLog(previousId).getCommitOffset();
      // A deletion before format 3 records no end offset.
      boolean mayStartAtZero = context.cluster().getInitialFormat() < FormatVersion.V3;
      if (log.firstOffset() != expectedOffset && !(mayStartAtZero && log.firstOffset() == 0)) {
        throw new InvariantViolation("OffsetsAreNotReused", "log '" + log.name() + "' starts at offset "
            + log.firstOffset() + ", but the previous log of that name ended at " + expectedOffset, null);
      }
    }
  }

  private void useLog(Response.LogLocation log) {
    checkFirstOffset(log);
    if (random.drawChance(0.6)) {
      continueAfter(client.openSession(log, "").thenCompose(session -> session.append("record")),
          _ -> scheduleStep(this::start));
      return;
    }
    keptLogIds.remove(log.logId());
    continueAfter(client.getAsyncClient().deleteLog(log, getTimeout()), _ -> {
      deletedLogIds.add(log.logId());
      scheduleStep(this::start);
    });
  }

  private CompletableFuture<Response> callAnyNode(NodeRequest request) {
    return client.getAsyncClient().callAnyNode(request, getTimeout());
  }

  private Duration getTimeout() {
    return client.getAsyncClient().getOptions().getRequestTimeout();
  }
}
