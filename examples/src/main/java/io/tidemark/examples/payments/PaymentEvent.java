package io.tidemark.examples.payments;

import io.tidemark.client.LogRecord;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The value of a record, such as {@code PAID 500}. The record's key is the order's id. */
record PaymentEvent(Type type, long cents) {
  private static final Pattern FORMAT = Pattern.compile("(ORDERED|PAID|REFUNDED) (\\d{1,12})");

  /** The steps of an order. */
  enum Type {
    ORDERED, PAID, REFUNDED
  }

  /** Returns empty for any other record. It cannot be removed from the log, so it must not stop a reader. */
  static Optional<PaymentEvent> parse(LogRecord record) {
    byte[] value = record.value();
    Matcher matcher = FORMAT.matcher(value == null ? "" : new String(value, StandardCharsets.UTF_8));
    return matcher.matches()
        ? Optional.of(new PaymentEvent(Type.valueOf(matcher.group(1)), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  byte[] encode() {
    return (type + " " + cents).getBytes(StandardCharsets.UTF_8);
  }

  long getRevenueCents() {
    return switch (type) {
      case ORDERED -> 0;
      case PAID -> cents;
      case REFUNDED -> -cents;
    };
  }
}
