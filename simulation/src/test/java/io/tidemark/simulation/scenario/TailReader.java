package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedNode;

/** Follows the log on a client of its own, which chooses the replica. */
final class TailReader implements SubscriptionListener {
  private final Scenario scenario;
  final AsyncSubscription subscription;
  final int hostId;
  long nextOffset;
  int servingNodeId;
  int subscribeCount;
  /** Whether the reader returns no credit. */
  boolean paused;
  /** The only failure that the reader accepts. */
  ErrorCode expectedCode = ErrorCode.CLOSED;
  boolean hasFailed;
  private int withheldCreditBytes;

  TailReader(Scenario scenario, long fromOffset) {
    this(scenario, fromOffset, ClientOptions.builder());
  }

  TailReader(Scenario scenario, long fromOffset, ClientOptions.Builder options) {
    this(scenario, fromOffset, scenario.cluster.createClient(options));
  }

  TailReader(Scenario scenario, long fromOffset, SimulatedClient host) {
    this(scenario, fromOffset, host, host.getAsyncClient());
  }

  TailReader(Scenario scenario, long fromOffset, SimulatedClient host, AsyncClient client) {
    this(scenario, SubscriptionSpec.followFrom(fromOffset), host, client);
  }

  TailReader(Scenario scenario, SubscriptionSpec spec, SimulatedClient host, AsyncClient client) {
    this.scenario = scenario;
    nextOffset = spec.fromOffset();
    hostId = host.getHostId();
    scenario.cluster.getNetwork().addObserver(frame -> {
      if (frame.receiverId() == host.getHostId() && frame.message() instanceof ReadResponse.Subscribed) {
        servingNodeId = frame.senderId();
        subscribeCount++;
      }
    });
    subscription = client.subscribe(scenario.log, spec, this);
  }

  @Override
  public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    assertThat(fromOffset).isEqualTo(nextOffset);
    nextOffset = toOffset;
    withheldCreditBytes += paused ? batches.readableBytes() : 0;
    subscription.returnCredit(paused ? 0 : batches.readableBytes());
  }

  @Override
  public void onFailure(TidemarkException exception) {
    assertThat(exception.getCode()).isEqualTo(expectedCode);
    hasFailed = true;
  }

  void resume() {
    paused = false;
    subscription.returnCredit(withheldCreditBytes);
    withheldCreditBytes = 0;
  }

  SimulatedNode awaitServingNode() {
    scenario.runUntil("the start of the subscription", () -> servingNodeId != 0);
    return scenario.cluster.getNode(servingNodeId);
  }

  void awaitEndOfLog() {
    scenario.runUntil("the delivery of all records", () -> nextOffset == scenario.getCommittedLog().getCommitOffset());
  }
}
