package io.tidemark.client;

import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Response;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Which log, and which of its histories, records came from. Applications store it as text. */
record History(long logId, long historyId) {
  private static final Pattern TEXT = Pattern.compile("(\\d{1,18})-([0-9a-f]{16})");

  static History parse(String text) {
    Matcher matcher = TEXT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("history=" + Names.quote(text) + " is not a result of LogReader.getHistory()");
    }
    return new History(Long.parseLong(matcher.group(1)), HexFormat.fromHexDigitsToLong(matcher.group(2)));
  }

  /** Returns {@code spec} with the check of this history, or throws if {@code location} is another log. */
  SubscriptionSpec restrictSpec(SubscriptionSpec spec, Response.LogLocation location) {
    if (location.logId() != logId) {
      throw TidemarkException.of(ErrorCode.HISTORY_DIVERGED, "log " + Names.quote(location.name()) + " is not the one"
          + " that was read: it was created again. Discard what was built from its records, and read it again");
    }
    return spec.withHistoryId(historyId);
  }

  @Override
  public String toString() {
    return logId + "-" + HexFormat.of().toHexDigits(historyId);
  }
}
