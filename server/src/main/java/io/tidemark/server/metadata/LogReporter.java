package io.tidemark.server.metadata;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
/**
 * Sends the controller the changes of the logs that this node leads, in one message for all of them, so that the
 * controller polls none. While the node is drained, the same pass hands those logs over.
 */
public final class LogReporter {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  /** Keeps a message below {@link Limits#MAX_REQUEST_MESSAGE_BYTES}. */
  private static final int MAX_REPORTS_PER_MESSAGE = 1_000;

  private final int nodeId;
  private final MetadataLog metadataLog;
  private final EventLoop eventLoop;
  private final List<LeaderScanner> scanners;
  private final Map<Long, ControllerRequest.LogReport> unsentReports = new LinkedHashMap<>();
  private long controllerEpoch;
  private int runningScanCount;
  private boolean sending;

  public LogReporter(ReplicaManager replicas, MetadataLog metadataLog) {
    this.metadataLog = metadataLog;
    nodeId = replicas.getConfig().nodeId();
    eventLoop = replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID).eventLoop();
    scanners = replicas.getLoopContexts().stream().map(loop -> new LeaderScanner(replicas, loop)).toList();
  }

  /** Call it a few times a second, and when a controller has started. */
  public void reportChanges() {
    if (runningScanCount > 0) {
      return;
    }
    Catalog catalog = metadataLog.getCatalog();
    boolean isNewController = controllerEpoch != catalog.getControllerEpoch();
    controllerEpoch = catalog.getControllerEpoch();
    boolean isDrained = catalog.findNode(nodeId).filter(node -> node.state() != NodeState.ACTIVE).isPresent();
    runningScanCount = scanners.size();
    for (LeaderScanner scanner : scanners) {
      scanner.getEventLoop().dispatch(() -> {
        List<ControllerRequest.LogReport> reports = scanner.scanLogs(isNewController, isDrained);
        eventLoop.dispatch(() -> {
          reports.forEach(report -> unsentReports.put(report.logId(), report));
          if (--runningScanCount == 0) {
            sendReports();
          }
        });
      });
    }
  }

  private void sendReports() {
    if (sending || unsentReports.isEmpty() || !metadataLog.isCurrent()) {
      return;
    }
    sending = true;
    List<ControllerRequest.LogReport> reports = unsentReports.values().stream().limit(MAX_REPORTS_PER_MESSAGE).toList();
    reports.forEach(report -> unsentReports.remove(report.logId()));
    var request = new ControllerRequest.ReportLogs(nodeId, metadataLog.getCatalog().getNextOffset(), reports);
    metadataLog.callController(request, TIMEOUT).whenComplete((_, error) -> {
      sending = false;
      if (error != null) {
        reports.forEach(report -> unsentReports.putIfAbsent(report.logId(), report));
      }
    });
  }
}
