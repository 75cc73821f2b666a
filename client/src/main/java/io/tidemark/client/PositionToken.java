package io.tidemark.client;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.Precondition;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state that a reader saw: which log, which history of its records, and which epoch of its consumer and settings. A
 * request that carries it is refused if it would skip or delete records of a later state. Immutable. Its text is
 * opaque; store it with the offset.
 *
 * @see LogReader#getPositionToken()
 * @see TidemarkClient#getAdmin(PositionToken)
 */
public final class PositionToken {
  /** Matches every state of every log, as {@code --force} does. */
  public static final PositionToken ANY = new PositionToken(OptionalLong.empty(), Precondition.FORCED);

  private static final Pattern TEXT =
      Pattern.compile("(\\d{1,18})-([0-9a-f]{16})(?:-([0-9a-f]{1,15})-([0-9a-f]{1,15}))?"
          + "(?:-p([\\w-]{6,}))?");

  private final OptionalLong logId;
  private final Precondition precondition;
  private final List<Integer> partitionDigests;

  private PositionToken(OptionalLong logId, Precondition precondition) {
    this(logId, precondition, List.of());
  }

  private PositionToken(OptionalLong logId, Precondition precondition, List<Integer> partitionDigests) {
    this.partitionDigests = partitionDigests;
    this.logId = logId;
    this.precondition = precondition;
  }

  PositionToken(long logId, long leaderEpochId, long consumerEpoch, Optional<Long> settingsEpoch) {
    this(OptionalLong.of(logId), new Precondition(leaderEpochId, consumerEpoch, settingsEpoch, false));
  }

  /** Returns a token that names no history, and with a {@code consumerEpoch} of 0 no consumer. */
  public static PositionToken of(OptionalLong logId, long consumerEpoch) {
    return new PositionToken(logId, Precondition.ofConsumerEpoch(consumerEpoch));
  }

  /** Parses the text of a token that a log has issued, or a result of {@link LogReader#getHistory()}. */
  public static PositionToken parse(String text) {
    Matcher matcher = TEXT.matcher(text.strip());
    // Base64 has 6 bits per character, and fills up the last one.
    if (!matcher.matches() || matcher.group(5) != null && matcher.group(5).length() * 6 % Integer.SIZE >= 6) {
      throw new IllegalArgumentException(
          Names.quote(text) + " is not a position token; pass the one that a read returned, unchanged");
    }
    PositionToken token =
        new PositionToken(Long.parseLong(matcher.group(1)), HexFormat.fromHexDigitsToLong(matcher.group(2)),
            HexFormat.fromHexDigitsToLong(Objects.requireNonNullElse(matcher.group(3), "0")),
            Optional.ofNullable(matcher.group(4)).map(HexFormat::fromHexDigitsToLong));
    IntBuffer digests =
        ByteBuffer.wrap(Base64.getUrlDecoder().decode(Objects.requireNonNullElse(matcher.group(5), ""))).asIntBuffer();
    return token.withPartitionDigests(IntStream.range(0, digests.limit()).mapToObj(digests::get).toList());
  }

  /** Returns the id of the log that issued the token. */
  public OptionalLong findLogId() {
    return logId;
  }

  /** Returns the epoch of the consumer for which the token was issued, or 0. */
  public long getConsumerEpoch() {
    return precondition.consumerEpoch();
  }

  long getLeaderEpochId() {
    return precondition.leaderEpochId();
  }

  Precondition getPrecondition() {
    return precondition;
  }

  /** Returns the digest of {@link PartitionStates} for each partition, or none. */
  List<Integer> getPartitionDigests() {
    return partitionDigests;
  }

  PositionToken withPartitionDigests(List<Integer> digests) {
    return new PositionToken(logId, precondition, digests);
  }

  boolean matchesLog(long otherLogId) {
    return logId.orElse(otherLogId) == otherLogId;
  }

  PositionToken withLeaderEpochId(long leaderEpochId) {
    return leaderEpochId == getLeaderEpochId()
        ? this
        : new PositionToken(logId.orElseThrow(), leaderEpochId, getConsumerEpoch(), precondition.settingsEpoch());
  }

  /** Returns the text of a token that names only the log and the history. */
  String formatHistory() {
    return logId.orElseThrow() + "-" + HexFormat.of().toHexDigits(getLeaderEpochId());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PositionToken token && logId.equals(token.logId) && precondition.equals(token.precondition)
        && partitionDigests.equals(token.partitionDigests);
  }

  @Override
  public int hashCode() {
    return Objects.hash(logId, precondition, partitionDigests);
  }

  @Override
  public String toString() {
    if (logId.isEmpty()) {
      return "any log";
    }
    return formatHistory() + precondition.settingsEpoch()
        .map(epoch -> "-" + Long.toHexString(getConsumerEpoch()) + "-" + Long.toHexString(epoch)).orElse("")
        + (partitionDigests.isEmpty() ? "" : "-p" + formatDigests());
  }

  private String formatDigests() {
    ByteBuffer bytes = ByteBuffer.allocate(partitionDigests.size() * Integer.BYTES);
    partitionDigests.forEach(bytes::putInt);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
  }
}
