package io.tidemark.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StalledSubscriptionTest extends Scenario {
  @Test
  void subscribesAgainIfTheLogAdvancesWithoutADelivery() {
    AtomicLong requestId = new AtomicLong();
    TailReader reader = new TailReader(this, 0);
    cluster.getNetwork().addObserver(frame -> {
      if (frame.senderId() == reader.hostId && frame.message() instanceof LogRequest.Subscribe) {
        requestId.compareAndSet(0, frame.requestId());
      }
    });
    int nodeId = reader.awaitServingNode().getNodeId();
    cluster.getNetwork().addRule(frame -> frame.senderId() == nodeId && frame.receiverId() == reader.hostId
        && frame.requestId() == requestId.get() && frame.message() instanceof ReadResponse.Records);

    producer.appendRecord();
    cluster.runFor(ofSeconds(5));
    assertThat(reader.nextOffset).isZero();
    cluster.runFor(ofSeconds(8));

    assertThat(reader.nextOffset).isOne();
  }

  @Test
  void asksAboutAnIdleLogRarelyAndWithoutABarrier() {
    TailReader reader = new TailReader(this, 0);
    reader.awaitServingNode();
    List<LogRequest.Subscribe> requests = new ArrayList<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.senderId() == reader.hostId && frame.message() instanceof LogRequest.Subscribe request) {
        requests.add(request);
      }
    });

    cluster.runFor(ofSeconds(60));

    assertThat(requests).hasSize(3).allMatch(LogRequest.Subscribe::local);
  }
}
