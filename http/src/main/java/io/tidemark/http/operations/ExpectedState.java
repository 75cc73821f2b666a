package io.tidemark.http.operations;

import io.tidemark.client.PositionToken;
import io.tidemark.http.routing.Arguments;
import io.tidemark.http.routing.Call;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The arguments by which a request names the state that its sender saw: {@code position_token}, or {@code log_id} and
 * {@code epoch}. A node cannot tell how long a request has been delayed, so one that can skip or delete records must
 * have them.
 */
final class ExpectedState {
  static final String TOKEN = "position_token";
  static final String LOG_ID = "log_id";
  static final String EPOCH = "epoch";

  private ExpectedState() {}

  /** Returns whatever the request names, which may be nothing. */
  static PositionToken getToken(Call call) {
    Arguments arguments = call.getArguments();
    Optional<PositionToken> token = arguments.findValue(TOKEN, PositionToken::parse);
    if (token.isPresent() && (hasArgument(call, LOG_ID) || hasArgument(call, EPOCH))) {
      throw new IllegalArgumentException("position_token excludes log_id and epoch, because it contains them");
    }
    return token.orElseGet(() -> PositionToken.of(
        arguments.findNumber(LOG_ID).map(OptionalLong::of).orElse(OptionalLong.empty()),
        arguments.findNumber(EPOCH).orElse(0L)));
  }

  static PositionToken requireLog(Call call) {
    if (!hasArgument(call, TOKEN) && !hasArgument(call, LOG_ID)) {
      throw new IllegalArgumentException("position_token or log_id is required, so that a delayed request spares a "
          + "new log of this name; a read returns the token, and " + formatRequest(call, "position-token") + " both");
    }
    return getToken(call);
  }

  static PositionToken requireSettings(Call call) {
    if (!hasArgument(call, TOKEN)) {
      throw new IllegalArgumentException("position_token is required for a setting that affects retention, so that a "
          + "delayed request undoes no later update; " + formatRequest(call, "settings") + " returns it");
    }
    return getToken(call);
  }

  static PositionToken requireConsumer(Call call, String consumerName) {
    PositionToken token = getToken(call);
    if (token.getConsumerEpoch() == 0 || (!hasArgument(call, TOKEN) && !hasArgument(call, LOG_ID))) {
      throw new IllegalArgumentException("the consumer's position_token, or its epoch and log_id, is required, so that "
          + "a delayed request spares a new consumer of this name; "
          + formatRequest(call, "position-token?consumer=" + consumerName) + " returns them");
    }
    return token;
  }

  /** The epoch of a read is valid in one log only, so it needs no {@code log_id}. */
  static PositionToken requireRead(Call call, String consumerName) {
    PositionToken token = getToken(call);
    if (token.getConsumerEpoch() == 0) {
      throw new IllegalArgumentException("the position_token or epoch of a read for this consumer is required, so that "
          + "a replaced reader skips no records; " + formatRequest(call, "records?consumer=" + consumerName)
          + " returns them as X-Position-Token and X-Consumer-Epoch");
    }
    return token;
  }

  private static boolean hasArgument(Call call, String name) {
    return call.getArguments().findText(name).isPresent();
  }

  private static String formatRequest(Call call, String path) {
    return "GET /api/v1/logs/" + call.getLogName() + "/" + path;
  }
}
