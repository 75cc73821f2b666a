package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.ProxyInfo;

/** From a read proxy to any node, unless stated. Needs format 3, which a {@link ReadResponse.ProxyList} proves. */
public sealed interface ProxyRequest extends Message {
  /**
   * Makes the node list the proxy for {@code lifetimeMillis}. Answered with a {@link ReadResponse.ProxyList} of the
   * other proxies that follow any of the same logs.
   */
  @WireTag(189)
  record AnnounceProxy(ProxyInfo proxy, int lifetimeMillis) implements ProxyRequest {}

  /**
   * To another proxy that has announced the log and format 5. Opens a stream like a {@link LogRequest.Subscribe} for
   * blocks, but without credit or a check of the history. The answers include {@link ReadResponse.BlockRanges}.
   */
  @WireTag(30)
  record SubscribePeer(long logId) implements ProxyRequest {}

  /** Asks about a reader of the proxy. The node's security layer answers. */
  sealed interface ReaderCheck extends ProxyRequest {}

  /** Answered with {@link ReadResponse.ReaderIdentity}. */
  @WireTag(190)
  record AuthenticateReader(String token) implements ReaderCheck {
    /** Omits the token. */
    @Override
    public String toString() {
      return "AuthenticateReader[]";
    }
  }

  /** Answered with {@link ReadResponse.ReaderQuota} if {@code reader} has the right to read the log. */
  @WireTag(191)
  record AuthorizeReader(Identity reader, String logName) implements ReaderCheck {}
}
