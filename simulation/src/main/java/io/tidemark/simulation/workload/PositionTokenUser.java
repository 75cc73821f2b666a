package io.tidemark.simulation.workload;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.protocol.model.Precondition;
import io.tidemark.simulation.invariant.InvariantViolation;
import io.tidemark.simulation.invariant.RarePath;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
/**
 * Sends commands with a position token, which it has made stale in half of its steps. No other user has its consumer.
 */
final class PositionTokenUser extends Actor {
  private static final String CONSUMER_NAME = "token-user";
  private static final Command SETTINGS_UPDATE =
      new PolicyCommand.UpdateSettings(Map.of("allow-non-idempotent", "true"));

  PositionTokenUser(WorkloadContext context) {
    super(context);
  }

  @Override
  void start() {
    continueAfter(client.queryLog(context.log(), new Query.FindStart(CONSUMER_NAME)), response -> {
      var start = (ConsumerResponse.StartPoint) response;
      if (start.consumer().filter(consumer -> consumer.state() == ConsumerInfo.State.REGISTERED).isEmpty()) {
        continueAfter(
            commitCommand(new ConsumerCommand.RegisterConsumer(CONSUMER_NAME, LogRequest.FROM_END, true, "", "")),
            _ -> scheduleStep(this::start));
        return;
      }
      long endOffset = context.getCommittedLog().getCommitOffset();
      continueAfter(client.queryLog(context.log(), new Query.GetOffsets(true)),
          answer -> useToken(start, ((ReadResponse.Version) answer).version(), endOffset));
    });
  }

  private void useToken(ConsumerResponse.StartPoint start, LogVersion version, long endOffset) {
    require(version.restoredEndOffset().isEmpty(), version + " records a restore, although no entry was lost");
    var token =
        new Precondition(version.endLeaderEpochId(), start.readEpoch(), Optional.of(version.settingsEpoch()), false);
    Command checkpoint = new ConsumerCommand.Checkpoint(CONSUMER_NAME, ConsumerCommand.Checkpoint.ANY_EPOCH, endOffset,
        start.readEpoch(), 0);
    long checkpointOffset = start.consumer().orElseThrow().checkpointOffset();
    if (checkpointOffset == endOffset || random.nextBoolean()
        || context.getCommittedLog().getRetention().formatVersion() < FormatVersion.V3) {
      scheduleStep(
          () -> sendValidCommand(random.drawChance(0.7) ? checkpoint : new PolicyCommand.Trim(endOffset), token));
    } else if (random.drawChance(0.2)) {
      continueAfter(commitCommand(SETTINGS_UPDATE), _ -> sendStaleCommand(SETTINGS_UPDATE, token));
    } else {
      Command staleCommand = random.drawElement(List.of(checkpoint,
          new ConsumerCommand.EvictConsumer(CONSUMER_NAME, "simulation"),
          new ConsumerCommand.UnregisterConsumer(CONSUMER_NAME)));
      continueAfter(commitCommand(new ConsumerCommand.RewindConsumer(CONSUMER_NAME, checkpointOffset)),
          _ -> scheduleStep(() -> sendStaleCommand(staleCommand, token)));
    }
  }

  private void sendValidCommand(Command command, Precondition token) {
    continueAfter(commitWithToken(command, token), _ -> scheduleStep(this::start), failure -> {
      require(failure.getCode() != ErrorCode.HISTORY_DIVERGED, command + " with " + token + " failed: " + failure);
      scheduleStep(this::start);
    });
  }

  private void sendStaleCommand(Command command, Precondition token) {
    continueAfter(commitWithToken(command, token), _ -> require(false, command + " succeeded with the stale " + token),
        failure -> {
          if (failure.getCode() == ErrorCode.CONSUMER_FENCED || failure.getCode() == ErrorCode.CONDITION_FAILED) {
            context.cluster().getCoverage().recordEvent(RarePath.STALE_TOKEN_REFUSED);
          }
          scheduleStep(this::start);
        });
  }

  private CompletableFuture<Response> commitWithToken(Command command, Precondition token) {
    return client.getAsyncClient().commitCommand(context.log(), command, Optional.of(token),
        client.getAsyncClient().getOptions().getRequestTimeout());
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new InvariantViolation("PositionTokensAreChecked", message, null);
    }
  }
}
