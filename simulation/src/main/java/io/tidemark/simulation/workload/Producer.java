package io.tidemark.simulation.workload;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.simulation.cluster.CheckedSession;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends bursts of records. With a session name it replays its outbox from the last committed number, and two
 * producers that draw the same name fence each other.
 */
final class Producer extends Actor {
  private static final int MAX_UNANSWERED_RECORDS = 48;

  private final String sessionName;
  private @Nullable CheckedSession session;
  private long nextNumber;
  private int unansweredCount;

  Producer(WorkloadContext context) {
    super(context);
    sessionName = random.drawElement(List.of("", "", "orders", "payments", "refunds"));
  }

  @Override
  void start() {
    continueAfter(client.openSession(context.log(), sessionName), opened -> {
      session = opened;
      nextNumber = opened.getAsyncSession().getLastNumber() + 1;
      appendBurst(opened);
    });
  }

  private void appendBurst(CheckedSession current) {
    if (current != session) {
      return;
    }
    int recordCount = random.nextInt(context.parameters().maxBurstRecords()) + 1;
    for (int count = 0; count < recordCount && unansweredCount < MAX_UNANSWERED_RECORDS; count++) {
      long number = sessionName.isEmpty() ? LogRequest.NO_NUMBER : nextNumber;
      nextNumber += random.nextInt(1, 3);
      unansweredCount++;
      continueAfter(current.append(number, drawBytes(context.parameters().maxRecordBytes())), _ -> unansweredCount--,
          _ -> {
            unansweredCount--;
            replaceSession(current);
          });
    }
    if (random.drawChance(0.03)) {
      // The records that are under way race with the opening of the next session.
      replaceSession(current);
    } else {
      // Bursts in quick succession fill the pipeline.
      scheduleStep(random.drawChance(0.3) ? 1_000_000 : context.parameters().maxPauseNanos(),
          () -> appendBurst(current));
    }
  }

  private void replaceSession(CheckedSession current) {
    if (current == session) {
      session = null;
      if (random.nextBoolean()) {
        current.getAsyncSession().close();
      }
      scheduleStep(this::start);
    }
  }
}
