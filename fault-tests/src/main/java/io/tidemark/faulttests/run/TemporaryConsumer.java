package io.tidemark.faulttests.run;

import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.ConsumerInfo;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** A worker that registers a consumer under a new name in each step, and removes the consumers of earlier steps. */
abstract class TemporaryConsumer implements Worker {
  private final Queue<String> usedNames = new ArrayDeque<>();
  private final Set<String> unresolvedNames = new HashSet<>();

  abstract void runConsumer(RecordingClient client, BooleanSupplier isRunning) throws InterruptedException;

  @Override
  public final void runStep(RecordingClient client, BooleanSupplier isRunning) throws InterruptedException {
    removeConsumers(client);
    runConsumer(client, isRunning);
    removeConsumers(client);
  }

  final void registerConsumer(RecordingClient client, ConsumerRegistration registration) {
    try {
      client.registerConsumer(registration);
      usedNames.add(registration.name());
    } catch (TidemarkException e) {
      if (e.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        unresolvedNames.add(registration.name());
      }
      throw e;
    }
  }

  /** A registration with an unknown outcome can commit at any later time, and would then hold the floor for good. */
  private void removeConsumers(RecordingClient client) {
    if (!unresolvedNames.isEmpty()) {
      client.admin.listConsumers(client.logName).stream().map(ConsumerInfo::name).filter(unresolvedNames::remove)
          .forEach(usedNames::add);
    }
    while (!usedNames.isEmpty()) {
      client.unregisterConsumer(usedNames.element());
      usedNames.remove();
    }
  }
}
