package io.tidemark.simulation.workload;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.runtime.SeededRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One user, whose steps run on the event loop of its client until the workload stops. */
abstract class Actor {
  final WorkloadContext context;
  final SeededRandom random;
  final SimulatedClient client;

  Actor(WorkloadContext context) {
    this.context = context;
    random = context.random().createChild();
    client = random.drawElement(context.cluster().getClients());
  }

  /** Does the actor's first step, or starts over after a failure. */
  abstract void start();

  /** Runs {@code step} after a random pause of up to {@code maxPauseNanos}. */
  final void scheduleStep(long maxPauseNanos, Runnable step) {
    client.getAsyncClient().getEventLoop().schedule(context.skipIdlePeriod(random.nextLong(maxPauseNanos)), () -> {
      if (!context.isStopped().getAsBoolean()) {
        step.run();
      }
    });
  }

  final void scheduleStep(Runnable step) {
    scheduleStep(context.parameters().maxPauseNanos(), step);
  }

  /** Continues with the result of {@code future}, or starts over if it fails. */
  final <T> void continueAfter(CompletableFuture<T> future, Consumer<T> nextStep) {
    continueAfter(future, nextStep, _ -> scheduleStep(this::start));
  }

  final <T> void continueAfter(CompletableFuture<T> future, Consumer<T> nextStep,
      Consumer<TidemarkException> onFailure) {
    client.handleOutcome(future, result -> {
      if (!context.isStopped().getAsBoolean()) {
        nextStep.accept(result);
      }
    }, failure -> {
      if (!context.isStopped().getAsBoolean()) {
        onFailure.accept(failure);
      }
    });
  }

  final CompletableFuture<Response> commitCommand(Command command) {
    return client.commitCommand(context.log(), command);
  }

  final byte[] drawBytes(int maxLength) {
    byte[] bytes = new byte[(int) random.drawLogUniform(1, maxLength)];
    random.nextBytes(bytes);
    return bytes;
  }
}
