package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.EpochUse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsumerReadTest {
  private static final Response.StartPoint START = new Response.StartPoint(
      Optional.of(new ConsumerInfo("audit", ConsumerInfo.State.REGISTERED, 0, 1, false, "", "", 0, 0, 0, 0)), 0,
      Optional.empty(), EpochUse.EXCLUSIVE, true, 7, Optional.empty());

  private final List<Command> commands = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"NO_QUORUM, 20", "DISK_FULL, 20", "INVALID_ARGUMENT, 10"})
  void recordsTheNextDeliveryUnlessTheLogNeedsNoRecord(ErrorCode code, long expectedEndOffset) {
    ConsumerRead read = new ConsumerRead(command -> {
      commands.add(command);
      return CompletableFuture.failedFuture(TidemarkException.of(code, "the command failed"));
    }, CompletableFuture::join, START);

    read.recordDelivery(10);
    read.recordDelivery(20);

    assertThat(commands).endsWith(new Command.RecordRead("audit", 7, expectedEndOffset));
  }

  @Test
  void recordsDeliveriesInTheBackgroundAfterAFailure() {
    CompletableFuture<Response> delayedResponse = new CompletableFuture<>();
    ConsumerRead read = new ConsumerRead(command -> {
      commands.add(command);
      return commands.size() == 1
          ? CompletableFuture.failedFuture(TidemarkException.of(ErrorCode.NO_QUORUM, "no majority"))
          : delayedResponse;
    }, result -> assertThat(result).succeedsWithin(Duration.ofSeconds(30)), START);

    LongStream.rangeClosed(1, 100).forEach(read::recordDelivery);
    assertThat(commands).hasSize(2);
    delayedResponse.complete(Response.DONE);

    assertThat(commands).hasSize(3).endsWith(new Command.RecordRead("audit", 7, 100));
  }
}
