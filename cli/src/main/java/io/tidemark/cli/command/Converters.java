package io.tidemark.cli.command;

import io.tidemark.api.QuotaFormats;
import io.tidemark.api.TextArguments;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.Units;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts arguments, so that an invalid one is a usage error before any request is sent. */
public final class Converters {
  private Converters() {}

  /** A positive duration with a unit. */
  public static final class TimeoutConverter implements ITypeConverter<Duration> {
    private static final Duration MAX_TIMEOUT = Duration.ofDays(365);

    @Override
    public Duration convert(String text) {
      Duration timeout = parseArgument(text, Units::parseDuration);
      if (timeout.isZero() || timeout.compareTo(MAX_TIMEOUT) > 0) {
        throw new TypeConversionException(Names.quote(text) + " is outside [1ms, " + MAX_TIMEOUT.toDays() + "d]");
      }
      return timeout;
    }
  }

  /** A size in bytes, with an optional unit. */
  public static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseArgument(text, Units::parseSize);
    }
  }

  /** A quota's bytes per second. */
  public static final class RateLimitConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseArgument(text, QuotaFormats::parseRate);
    }
  }

  /** A quota's number of connections. */
  public static final class CountLimitConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseArgument(text, QuotaFormats::parseCount);
    }
  }

  /** The name of a session or snapshot kind. */
  public static final class NameConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      return parseArgument(text, name -> Names.requireValidName("name", name));
    }
  }

  /** The name of a consumer or of one of its shards. */
  public static final class ConsumerNameConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      return parseArgument(text, name -> ShardNames.requireValidName("name", name));
    }
  }

  /** The name of a log. */
  public static final class LogNameConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      return parseArgument(text, name -> Partitions.requireValidName("name", name));
    }
  }

  /** The reason that a decision record gives. */
  public static final class ReasonConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      if (text.isBlank()) {
        throw new TypeConversionException("the reason is empty; say why, for the decision record");
      }
      return parseArgument(text, reason -> Names.requireValidText("reason", reason));
    }
  }

  /** A node id. */
  public static final class NodeIdConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return parseArgument(text, TextArguments::parseNodeId);
    }
  }

  /** An offset, id or count. */
  public static final class NonNegativeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseArgument(text, TextArguments::parseNonNegative);
    }
  }

  /** An offset, {@code floor} or {@code end}. */
  public static final class StartOffsetConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseArgument(text, TextArguments::parseStartOffset);
    }
  }

  /** An ISO 8601 time with a zone offset, or a duration that is counted back from now. */
  public static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      return parseArgument(text, TextArguments::parseTime);
    }
  }

  private static <T> T parseArgument(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
