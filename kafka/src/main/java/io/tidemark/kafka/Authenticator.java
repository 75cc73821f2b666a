package io.tidemark.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.internal.Failures;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.security.ConnectionGate;
import io.tidemark.server.security.ConnectionLimiter;
import io.tidemark.transport.Connection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the client of one connection by its TLS certificate, or by a token as its SASL/PLAIN password. Used on the
 * connection's loop.
 */
final class Authenticator {
  private static final String MECHANISM = "PLAIN";
  /** A close with unread input resets the connection, which could discard the refusal before the client reads it. */
  private static final long CLOSE_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private enum Stage {
    INITIAL, AWAITING_REQUEST_TOKEN, AWAITING_BARE_TOKEN, FINISHED
  }

  private final ConnectionGate security;
  private final Connection socket;
  private final ConnectionLimiter.Slot slot;
  private Stage stage = Stage.INITIAL;
  private @Nullable Identity identity;
  private Failure failure = Failure.of(ErrorCode.UNAUTHENTICATED, "the client has not completed SASL authentication");
  private boolean certificateChecked;

  Authenticator(ConnectionGate security, Connection socket) {
    this.security = security;
    this.socket = socket;
    slot = security.getConnectionLimiter().openSlot(ConnectionLimiter.ListenerKind.BINARY, socket.getEventLoop(),
        socket::close);
  }

  void requestHandshake(Runnable startHandshake) {
    slot.requestHandshake(startHandshake);
  }

  /** Returns whether frames must stay small. */
  boolean isRestricted() {
    return identity == null && security.getTls().isPresent();
  }

  /** Admits a client that needs no token. Call it for each frame; only the first call does work. */
  void checkCertificate() {
    if (!certificateChecked) {
      certificateChecked = true;
      // Without a token, the future is already complete.
      security.authenticate(socket.getPeerCertificate(), "").handle(this::admitIdentity);
    }
  }

  /** Returns the client's final identity, or closes the connection and returns null. */
  @Nullable
  Identity finishAuthentication() {
    stage = Stage.FINISHED;
    if (identity == null) {
      security.recordRefusal("Kafka " + socket, failure);
      socket.close();
    }
    return identity;
  }

  /** A node without TLS offers no mechanism, so that no client sends it a token in clear text. */
  Reply handleHandshake(Request request) {
    requireStage(Stage.INITIAL);
    List<String> mechanisms = security.getTls().isPresent() ? List.of(MECHANISM) : List.of();
    boolean isSupported = mechanisms.contains(request.readString());
    if (isSupported) {
      identity = null;
      stage = request.getVersion() == 0 ? Stage.AWAITING_BARE_TOKEN : Stage.AWAITING_REQUEST_TOKEN;
    }
    return output -> output.writeError(isSupported ? KafkaError.NONE : KafkaError.UNSUPPORTED_SASL_MECHANISM)
        .writeArray(mechanisms, output::writeString);
  }

  CompletableFuture<Reply> handleAuthenticate(Request request) {
    requireStage(Stage.AWAITING_REQUEST_TOKEN);
    return verifyToken(request.readSlice()).thenApply(isAdmitted -> output -> output
        .writeError(isAdmitted ? KafkaError.NONE : KafkaError.SASL_AUTHENTICATION_FAILED)
        .writeString(isAdmitted ? null : failure.message()).writeBytes(new byte[0]).writeLongSince(1, 0));
  }

  /** After version 0 of the handshake, the token and its empty answer are frames without a header. */
  boolean expectsBareToken() {
    return stage == Stage.AWAITING_BARE_TOKEN;
  }

  void handleBareToken(ByteBuf frame) {
    verifyToken(frame).thenAccept(isAdmitted -> {
      if (isAdmitted) {
        socket.sendBytes(List.of(Unpooled.copyInt(0)));
      }
    });
  }

  void close() {
    slot.release();
  }

  /** The message is an authorization id, a user name and a password, separated by zeros. The token names the user. */
  private CompletableFuture<Boolean> verifyToken(ByteBuf message) {
    stage = Stage.FINISHED;
    String[] fields = message.toString(StandardCharsets.UTF_8).split("\0", -1);
    return security.authenticate(Optional.empty(), fields.length == 3 ? fields[2] : "").handleAsync((found, error) -> {
      boolean isAdmitted = admitIdentity(found, error);
      if (!isAdmitted) {
        security.recordRefusal("Kafka " + socket, failure);
        // Clients do not retry after a refusal, so a node that cannot decide or admit yet only disconnects.
        if (KafkaError.fromResponse(failure, KafkaError.REQUEST_TIMED_OUT,
            KafkaError.SASL_AUTHENTICATION_FAILED) == KafkaError.REQUEST_TIMED_OUT
            || failure.code() == ErrorCode.LIMIT_EXCEEDED) {
          socket.close();
        }
        socket.getEventLoop().schedule(CLOSE_DELAY_NANOS, socket::close);
      }
      return isAdmitted;
    }, socket.getEventLoop());
  }

  private boolean admitIdentity(@Nullable Identity found, @Nullable Throwable error) {
    Optional<Failure> refusal = found == null
        ? Optional.of(Failures.unwrapFailure(Objects.requireNonNull(error)))
        : slot.admitIdentity(found);
    refusal.ifPresentOrElse(reason -> failure = reason, () -> identity = found);
    return refusal.isEmpty();
  }

  private void requireStage(Stage expected) {
    if (stage != expected) {
      throw new MalformedDataException("a SASL request arrived in stage " + stage + ", expected " + expected);
    }
  }
}
