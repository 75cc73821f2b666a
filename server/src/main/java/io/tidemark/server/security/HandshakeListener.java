package io.tidemark.server.security;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.model.Identity;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.MemoryQuota;
import io.tidemark.transport.ResponseBudget;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The front of a connection to the native listener: negotiates the version, authenticates the other side and applies
 * the connection limits. Later messages reach the node only through a {@link RequestGuard}.
 */
final class HandshakeListener implements ConnectionListener {
  static final int MAX_UNAUTHENTICATED_FRAME_BYTES = 4 << 10;
  /** A close with unread input resets the connection, which could discard the refusal before the client reads it. */
  private static final long CLOSE_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final ConnectionGate security;
  private final ConnectionListener target;
  private final Function<Identity, ConnectionListener> createAdmittedListener;
  private final IntFunction<Handshake.Accepted> acceptance;
  private final ConnectionLimiter.Slot slot;
  private @Nullable ConnectionListener admitted;
  private boolean started;
  private boolean ended;

  /** {@code target} supplies the connection's memory limits, and is told if it closes before its admission. */
  HandshakeListener(ConnectionGate security, Connection connection, ConnectionListener target,
      Function<Identity, ConnectionListener> createAdmittedListener, IntFunction<Handshake.Accepted> acceptance) {
    this.createAdmittedListener = createAdmittedListener;
    this.acceptance = acceptance;
    this.security = security;
    this.target = target;
    slot = security.getConnectionLimiter().openSlot(ConnectionLimiter.ListenerKind.BINARY, connection.getEventLoop(),
        connection::close);
  }

  @Override
  public void onTlsRequested(Runnable startHandshake) {
    slot.requestHandshake(startHandshake);
  }

  @Override
  public @Nullable MemoryQuota getFrameQuota() {
    return target.getFrameQuota();
  }

  @Override
  public @Nullable ResponseBudget getResponseBudget() {
    return target.getResponseBudget();
  }

  @Override
  public int getMaxFrameBytes() {
    return admitted == null && security.getTls().isPresent() ? MAX_UNAUTHENTICATED_FRAME_BYTES : Limits.MAX_FRAME_BYTES;
  }

  @Override
  public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
    if (!started) {
      started = true;
      if (message instanceof Handshake.Offer offer) {
        handleOffer(connection, offer, true);
        return;
      }
      // Without a token, this admits or refuses the connection before it returns.
      handleOffer(connection, new Handshake.Offer(1, 1, "", Optional.empty()), false);
    }
    if (admitted != null) {
      admitted.onMessage(connection, requestId, message, payload);
    } else {
      refuseConnection(connection, Failure.of(ErrorCode.MALFORMED_REQUEST,
          "a client with a token must wait for the answer to its handshake"));
    }
  }

  @Override
  public void onFrameProgress(Connection connection) {
    if (admitted != null) {
      admitted.onFrameProgress(connection);
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    ended = true;
    slot.release();
    Objects.requireNonNullElse(admitted, target).onClosed(connection, reason);
  }

  private void handleOffer(Connection connection, Handshake.Offer offer, boolean needsAnswer) {
    int version = Math.min(offer.maxVersion(), Handshake.MAX_VERSION);
    if (version < Math.max(offer.minVersion(), Handshake.MIN_VERSION)) {
      refuseConnection(connection, Failure.of(ErrorCode.UNSUPPORTED_VERSION, "the node speaks protocol versions "
          + Handshake.MIN_VERSION + " to " + Handshake.MAX_VERSION + " and the side that connected speaks "
          + offer.minVersion() + " to " + offer.maxVersion() + "; upgrade the one with the lower versions"));
      return;
    }
    security.authenticate(connection.getPeerCertificate(), offer.token())
        .thenApply(identity -> offer.onBehalfOf().map(claimed -> checkClaim(identity, claimed)).orElse(identity))
        .whenComplete((identity, error) -> connection.getEventLoop().dispatch(() -> {
          if (error != null) {
            refuseConnection(connection, Failures.unwrapFailure(error));
          } else if (admitConnection(connection, identity, offer.onBehalfOf().isPresent()) && needsAnswer) {
            connection.send(0, acceptance.apply(version));
          }
        }));
  }

  /** A node may act for a user, but not for another node. Without TLS every claim is believed. */
  private static Identity checkClaim(Identity authenticated, Identity claimed) {
    boolean isAllowed = switch (authenticated.kind()) {
      case UNRESTRICTED -> true;
      case NODE -> claimed.kind() == Identity.Kind.USER || claimed.equals(authenticated);
      case USER, PROXY -> false;
    };
    if (!isAllowed) {
      throw TidemarkException.of(ErrorCode.UNAUTHENTICATED,
          authenticated.getActor() + " may not act on behalf of " + Names.quote(claimed.getActor()));
    }
    return claimed;
  }

  private boolean admitConnection(Connection connection, Identity identity, boolean isOnBehalf) {
    slot.admitIdentity(identity, isOnBehalf).ifPresent(failure -> refuseConnection(connection, failure));
    if (!ended) {
      admitted = createAdmittedListener.apply(identity);
    }
    return !ended;
  }

  private void refuseConnection(Connection connection, Failure failure) {
    if (!ended) {
      ended = true;
      security.recordRefusal(connection.toString(), failure);
      connection.send(0, failure);
      connection.getEventLoop().schedule(CLOSE_DELAY_NANOS, connection::close);
    }
  }
}
