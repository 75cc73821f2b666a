package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.EpochUse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsumerReadTest {
  @ParameterizedTest
  @CsvSource({"NO_QUORUM, 20", "DISK_FULL, 20", "INVALID_ARGUMENT, 10"})
  void recordsTheNextDeliveryUnlessTheLogNeedsNoRecord(ErrorCode code, long expectedEndOffset) {
    var consumer = new ConsumerInfo("audit", ConsumerInfo.State.REGISTERED, 0, 1, false, "", "", 0, 0, 0, 0);
    List<Command> commands = new ArrayList<>();
    ConsumerRead read = new ConsumerRead(command -> {
      commands.add(command);
      throw TidemarkException.of(code, "the command failed");
    }, new Response.StartPoint(Optional.of(consumer), 0, Optional.empty(), EpochUse.EXCLUSIVE, true, 7,
        Optional.empty(), Optional.empty()));

    read.recordDelivery(10);
    read.recordDelivery(20);

    assertThat(commands).endsWith(new Command.RecordRead("audit", 7, expectedEndOffset));
  }
}
