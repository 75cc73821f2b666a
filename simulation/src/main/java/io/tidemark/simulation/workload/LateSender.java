package io.tidemark.simulation.workload;

import io.tidemark.core.retention.LogExtent;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.SequenceRanges;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.invariant.InvariantViolation;
import io.tidemark.simulation.network.Envelope;
import io.tidemark.simulation.runtime.SeededRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Sends the users' commands again at random later times, as a paused node or a retransmission would. All attempts of a
 * command that get a final answer must get the same one.
 */
final class LateSender {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final double REPEAT_PROBABILITY = 0.3;

  private record RequestId(long connectionId, long requestId) {}

  /** What stays the same while the numbers of a session's name grow. */
  private record SessionAnswer(SessionResponse.SessionOpened opened, boolean hasRunOfLastNumber) {}

  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private final BooleanSupplier isStopped;
  private final Set<Integer> userHostIds;
  private final SimulatedClient client;
  private final Map<RequestId, Message> unansweredById = new HashMap<>();
  private final Map<Message, Object> answersByCommand = new HashMap<>();

  LateSender(SimulatedCluster cluster, SeededRandom random, BooleanSupplier isStopped) {
    this.cluster = cluster;
    this.random = random;
    this.isStopped = isStopped;
    client = cluster.getClient();
    userHostIds = cluster.getClients().stream().map(SimulatedClient::getHostId).collect(Collectors.toSet());
  }

  void recordFrame(Envelope frame) {
    RequestId id = new RequestId(frame.connectionId(), frame.requestId());
    if (userHostIds.contains(frame.senderId()) && isStamped(frame.message())) {
      unansweredById.put(id, frame.message());
      if (random.drawChance(REPEAT_PROBABILITY)) {
        cluster.getScheduler().schedule(random.drawNanos(1, 3000), () -> repeatCommand(frame.message()));
      }
    } else if (userHostIds.contains(frame.receiverId()) && frame.message() instanceof Response response) {
      Message command = unansweredById.remove(id);
      if (command != null && !isUnchangedCheckpoint(frame.senderId(), command, response)) {
        checkAnswer(command, response);
      }
    }
  }

  private void repeatCommand(Message command) {
    SimulatedNode anyNode = random.drawElement(cluster.getNodes());
    SimulatedNode target =
        command instanceof LogRequest request ? cluster.findLeader(request.logId()).orElse(anyNode) : anyNode;
    if (!isStopped.getAsBoolean()) {
      client.getAsyncClient().callNode(target.getInfo(), command, TIMEOUT);
    }
  }

  /** Such a checkpoint is answered like a query, so a later attempt may find that the consumer has moved since. */
  private boolean isUnchangedCheckpoint(int nodeId, Message command, Response response) {
    if (!(command instanceof LogRequest.Control control
        && control.command() instanceof ConsumerCommand.Checkpoint checkpoint
        && response instanceof Response.Done)
        || checkpoint.epoch() == ConsumerCommand.Checkpoint.ANY_EPOCH && checkpoint.readEpoch() <= 0) {
      return false;
    }
    return cluster.getNode(nodeId).findReplica(control.logId())
        .filter(replica -> !replica.remembersToken(control.token()))
        .map(replica -> replica.getRetention().findStart(checkpoint.name(),
            new LogExtent(replica.getRaft().getSegments(), replica.getRaft().getWatermarks().getVisible().tail(),
                replica.getRetention().getLostRanges())))
        .flatMap(answer -> answer instanceof ConsumerResponse.StartPoint start ? start.consumer() : Optional.empty())
        .filter(consumer -> consumer.checkpointOffset() == checkpoint.offset()).isPresent();
  }

  private void checkAnswer(Message command, Response response) {
    if (response instanceof Failure failure && (!failure.conclusive() || failure.isExpiry())) {
      return;
    }
    // A location has the log's present replicas and leader, and an opened session its name's present numbers.
    Object answer = switch (response) {
      case Response.LogLocation location -> new Response.LogLocation(location.logId(), location.name(), List.of(), 0);
      case SessionResponse.SessionOpened opened -> new SessionAnswer(opened.withNumbers(SequenceRanges.EMPTY),
          opened.numbers().findRun(opened.lastNumber()).isPresent());
      default -> response;
    };
    Object first = answersByCommand.putIfAbsent(command, answer);
    if (first != null && !first.equals(answer)) {
      throw new InvariantViolation("CommandsRunOnce", command + " was answered with " + first + " and " + answer, null);
    }
  }

  private static boolean isStamped(Message message) {
    return switch (message) {
      case LogRequest.Control control -> control.firstIndex() != 0;
      case NodeRequest.CreateLog create -> create.firstIndex() != 0;
      case NodeRequest.DeleteLog delete -> delete.firstIndex() != 0;
      case NodeRequest.SetNodeState change -> change.firstIndex() != 0;
      case NodeRequest.ChangeReplicas change -> change.firstIndex() != 0;
      default -> false;
    };
  }
}
