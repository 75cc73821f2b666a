package io.tidemark.examples.payments;

import io.tidemark.client.AppendCondition;
import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.NewRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.RecordFilter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Refunds a payment at most once, however many processes try at the same time. */
final class Refunds {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private Refunds() {}

  /** Returns whether this call has stored the refund. A payment below the log's floor is too old for one. */
  static boolean refundOrder(TidemarkClient client, String logName, byte[] orderId) {
    try (AppendSession session = client.openSession(logName)) {
      while (true) {
        try (LogReader reader =
            client.openReader(logName, ReadOptions.fromFloor().filter(RecordFilter.ALL.withKey(orderId)))) {
          long cents = readRefundableCents(reader);
          if (cents <= 0) {
            return false;
          }
          session.appendAll(
              List.of(NewRecord.of(orderId, new PaymentEvent(PaymentEvent.Type.REFUNDED, cents).encode())),
              AppendCondition.ifKeyUnchangedSince(reader.getNextOffset()).withPositionToken(reader.getPositionToken()))
              .join();
          return true;
        } catch (CompletionException e) {
          // After a refusal the order may have changed since the read, so the decision is made again.
          if (!(e.getCause() instanceof TidemarkException refusal)
              || refusal.getCode() != ErrorCode.CONDITION_FAILED && refusal.getCode() != ErrorCode.CONDITION_TOO_OLD) {
            throw e;
          }
        }
      }
    }
  }

  private static long readRefundableCents(LogReader reader) {
    long cents = 0;
    while (!reader.isAtEnd()) {
      for (LogRecord record : reader.poll(POLL_TIMEOUT)) {
        cents += PaymentEvent.parse(record).map(PaymentEvent::getRevenueCents).orElse(0L);
      }
    }
    return cents;
  }
}
