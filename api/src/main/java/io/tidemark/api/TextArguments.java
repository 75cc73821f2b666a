package io.tidemark.api;

import io.tidemark.client.AppendCondition;
import io.tidemark.client.PositionToken;
import io.tidemark.client.ReadOptions;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.LogRequest;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Parses the arguments that users write. Each method throws {@link IllegalArgumentException} for invalid text. */
public final class TextArguments {
  private TextArguments() {}

  /** Parses an offset, id or count. Negative numbers have special meanings in the protocol and must not get there. */
  public static long parseNonNegative(String text) {
    if (!text.strip().matches("\\d{1,18}")) {
      throw new IllegalArgumentException(Names.quote(text) + " is not a non-negative integer of at most 18 digits");
    }
    return Long.parseLong(text.strip());
  }

  /** Parses a node id. The protocol reads 0 as "any node". */
  public static int parseNodeId(String text) {
    if (!text.strip().matches("[1-9]\\d{0,8}")) {
      throw new IllegalArgumentException(Names.quote(text) + " is not a node id; ids are integers from 1");
    }
    return Integer.parseInt(text.strip());
  }

  /** Parses an offset, {@code floor} or {@code end}. */
  public static long parseStartOffset(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "floor" -> LogRequest.FROM_FLOOR;
      case "end" -> LogRequest.FROM_END;
      default -> parseNonNegative(text);
    };
  }

  /** Parses an ISO 8601 time with a zone offset, or a duration that is counted back from now. */
  public static Instant parseTime(String text) {
    try {
      Instant time = text.contains(":")
          ? OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant()
          : Instant.now().minus(Units.parseDuration(text));
      // Requests carry milliseconds since 1970.
      return Instant.ofEpochMilli(time.toEpochMilli());
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(Names.quote(text) + " is more than 292 million years away from 1970", e);
    } catch (DateTimeParseException | IllegalArgumentException e) {
      throw new IllegalArgumentException(Names.quote(text) + " is neither a time with a zone, such as "
          + "2030-01-31T08:00:00Z, nor a duration before now, such as 2h", e);
    }
  }

  /** Returns the token of a request that has a position token, {@code force}, or neither. */
  public static Optional<PositionToken> selectToken(Optional<PositionToken> token, boolean force) {
    if (force && token.isPresent()) {
      throw new IllegalArgumentException("a position token and force exclude each other");
    }
    return force ? Optional.of(PositionToken.ANY) : token;
  }

  /** Returns the condition of an append, or empty if its records are independent. Any condition makes it atomic. */
  public static Optional<AppendCondition> selectCondition(boolean isAtomic, Optional<Long> endOffset,
      Optional<Long> keyOffset, Optional<PositionToken> token) {
    if (endOffset.isEmpty() && keyOffset.isEmpty()) {
      if (token.isPresent()) {
        throw new IllegalArgumentException("an append takes a position token or force only with a condition");
      }
      return Optional.of(AppendCondition.NONE).filter(_ -> isAtomic);
    }
    AppendCondition endCondition = endOffset.map(AppendCondition::ifEnd).orElse(AppendCondition.NONE);
    AppendCondition condition = keyOffset.map(endCondition::andKeyUnchangedSince).orElse(endCondition);
    return Optional.of(token.map(condition::withPositionToken).orElse(condition));
  }

  /** Returns where a read starts, given at most one argument. Without any, it starts at the floor. */
  public static ReadOptions selectReadStart(@Nullable Long fromOffset, @Nullable Instant fromTime,
      @Nullable String consumerName) {
    if (consumerName != null) {
      return ReadOptions.fromCheckpoint(consumerName);
    }
    if (fromTime != null) {
      return ReadOptions.fromTime(fromTime);
    }
    if (fromOffset == null || fromOffset == LogRequest.FROM_FLOOR) {
      return ReadOptions.fromFloor();
    }
    return fromOffset == LogRequest.FROM_END ? ReadOptions.fromEnd() : ReadOptions.fromOffset(fromOffset);
  }
}
