package io.tidemark.kafka;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.access.ConnectionExecutor;
import io.tidemark.kafka.data.ProduceHandler;
import io.tidemark.kafka.wire.ApiKey;
import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.kafka.wire.ResponseWriter;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.quota.UserUsage;
import io.tidemark.transport.Connection;
import io.tidemark.transport.MemoryQuota;
import io.tidemark.transport.RawFrameListener;
import io.tidemark.transport.ResponseBudget;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the requests of one client. Produce requests overlap, so that a client's batches share commit rounds; any
 * other request is answered before the next one starts. Responses leave in the order of the requests. Requests
 * with acks=0 have no response, and are completed even if their client has closed the connection.
 */
final class KafkaConnection implements RawFrameListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaConnection.class);
  private static final int MAX_FRAME_BYTES = 32 << 20;
  private static final int MAX_UNAUTHENTICATED_FRAME_BYTES = 4 << 10;
  private static final int MAX_OPEN_REQUESTS = 64;
  /** Reading goes on below this many waiting frames, so that a disconnection is noticed during a long poll. */
  private static final int MAX_WAITING_FRAMES = 2;
  /** The limit during a commit, which must notice a disconnection behind the client's pipelined commits. */
  private static final int MAX_FRAMES_BEHIND_COMMIT = 256;
  /** A frame that would have to wait beyond this stays in the socket. */
  private static final int MAX_WAITING_BYTES = 128 << 10;

  /** The read-ahead of a consumer that pauses for much longer is discarded, although it was charged. */
  private static final long MAX_FETCH_THROTTLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record OpenRequest(Request request, CompletableFuture<Reply> reply, boolean isExclusive,
      boolean hasAcksZero) {}

  private final ListenerContext context;
  private final Connection socket;
  private final Executor loop;
  private final Authenticator authenticator;
  private final WaitingFrames waitingFrames;
  private final Deque<OpenRequest> openRequests = new ArrayDeque<>();
  /** Created for the first request that needs an identity. */
  private @Nullable Dispatcher dispatcher;
  private @Nullable UserUsage usage;
  private ClientSoftware software = ClientSoftware.UNNAMED;
  private boolean advancing;
  /** Whether the next request arrived before the last response left. */
  private boolean followsOpenRequest;
  private boolean reading = true;
  private boolean hasDeferredFrame;
  private boolean closing;
  /** Set from the closing of the socket until the last request with acks=0 has completed. */
  private @Nullable String closeReason;

  KafkaConnection(ListenerContext context, Connection socket) {
    this.context = context;
    this.socket = socket;
    loop = new ConnectionExecutor(socket);
    waitingFrames = new WaitingFrames(context.resources().getRequestQuota());
    authenticator = new Authenticator(context.security(), socket);
  }

  @Override
  public void onTlsRequested(Runnable startHandshake) {
    authenticator.requestHandshake(startHandshake);
  }

  @Override
  public int getMaxFrameBytes() {
    return authenticator.isRestricted() ? MAX_UNAUTHENTICATED_FRAME_BYTES : MAX_FRAME_BYTES;
  }

  @Override
  public MemoryQuota getFrameQuota() {
    return context.resources().getRequestQuota();
  }

  @Override
  public boolean acceptsFrame(int frameBytes) {
    // A frame that held a reservation while the socket is not read would count as stalled.
    hasDeferredFrame = !(waitingFrames.isEmpty() && canStartRequest())
        && (waitingFrames.getSizeBytes() + frameBytes > MAX_WAITING_BYTES || !hasCapacity()
            || !getFrameQuota().hasUnreservedRoom());
    return !hasDeferredFrame;
  }

  @Override
  public ResponseBudget getResponseBudget() {
    return context.resources().getResponseBudget();
  }

  @Override
  public void onFrame(ByteBuf frame) {
    authenticator.checkCertificate();
    hasDeferredFrame = false;
    waitingFrames.addFrame(frame.retain());
    advanceRequests();
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    closeReason = reason;
    waitingFrames.discardFrames(frame -> !ProduceHandler.hasAcksZero(frame));
    advanceRequests();
  }

  private void finishClosing(String reason) {
    closeReason = null;
    closing = true;
    waitingFrames.discardFrames(_ -> true);
    authenticator.close();
    if (dispatcher != null) {
      dispatcher.close(reason);
    }
  }

  /** A handler may complete a reply from within this method, and the running loop then finds it. */
  private void advanceRequests() {
    if (advancing) {
      return;
    }
    advancing = true;
    try {
      sendResponses();
      while (!waitingFrames.isEmpty() && canStartRequest()) {
        ByteBuf frame = waitingFrames.removeFirstFrame();
        try {
          startRequest(frame);
        } finally {
          frame.release();
        }
        sendResponses();
      }
    } catch (MalformedDataException e) {
      context.security().recordRefusal("Kafka " + socket,
          Failure.of(ErrorCode.MALFORMED_REQUEST, String.valueOf(e.getMessage())));
      closeSocket();
    } catch (RuntimeException e) {
      LOGGER.error("closing the Kafka {} after an unexpected exception", socket, e);
      closeSocket();
    } finally {
      advancing = false;
    }
    if (closeReason != null
        && (isClosing() || waitingFrames.isEmpty() && openRequests.stream().noneMatch(OpenRequest::hasAcksZero))) {
      finishClosing(closeReason);
    }
    boolean hasCapacity = hasCapacity();
    if (reading != hasCapacity || hasDeferredFrame) {
      reading = hasCapacity;
      socket.setReading(hasCapacity);
    }
  }

  private boolean hasCapacity() {
    return waitingFrames.getFrameCount() < MAX_WAITING_FRAMES || canReadBehindCommit();
  }

  private boolean canReadBehindCommit() {
    return !openRequests.isEmpty() && openRequests.getLast().request().getKey() == ApiKey.OFFSET_COMMIT
        && waitingFrames.getFrameCount() < MAX_FRAMES_BEHIND_COMMIT
        && waitingFrames.getSizeBytes() < MAX_WAITING_BYTES;
  }

  private boolean isClosing() {
    return closing || dispatcher != null && dispatcher.isClosed();
  }

  private boolean canStartRequest() {
    return !isClosing() && openRequests.size() < MAX_OPEN_REQUESTS
        && (openRequests.isEmpty() || !openRequests.getLast().isExclusive());
  }

  private void startRequest(ByteBuf frame) {
    long maxQueuedBytes = authenticator.isRestricted() ? MAX_UNAUTHENTICATED_FRAME_BYTES : 4L * MAX_FRAME_BYTES;
    if (socket.getQueuedBytes() > maxQueuedBytes) {
      throw new MalformedDataException("the client has not read " + socket.getQueuedBytes() + " bytes of responses");
    }
    if (authenticator.expectsBareToken()) {
      authenticator.handleBareToken(frame);
      return;
    }
    boolean hasAcksZero = ProduceHandler.hasAcksZero(frame);
    Request request = new Request(frame);
    CompletableFuture<Reply> reply = switch (request.getKey()) {
      case API_VERSIONS -> {
        if (software == ClientSoftware.UNNAMED) {
          software = request.readClientSoftware();
        }
        yield CompletableFuture.completedFuture(output -> ApiKey.writeVersions(request, output));
      }
      case SASL_HANDSHAKE -> CompletableFuture.completedFuture(authenticator.handleHandshake(request));
      case SASL_AUTHENTICATE -> authenticator.handleAuthenticate(request);
      default -> dispatchRequest(request);
    };
    // The further requests of a throttled producer wait in its socket, as do those for which there is no memory.
    boolean isExclusive = dispatcher == null || !dispatcher.allowsPipelining(request)
        || computeThrottleMillis(request) > 0 || getFrameQuota().isExhausted();
    if (request.getKey() == ApiKey.PRODUCE && dispatcher != null && !dispatcher.allowsPipelining(request)) {
      // The handler keeps the frame while it looks up a log or a producer, before a replica counts the batch.
      MemoryQuota.Reservation reservation = getFrameQuota().tryOverdraw(frame.writerIndex());
      if (reservation != null) {
        reply.whenComplete((_, _) -> reservation.close());
      }
    }
    openRequests.add(new OpenRequest(request, reply, isExclusive, hasAcksZero));
    reply.whenComplete((_, _) -> loop.execute(this::advanceRequests));
  }

  private CompletableFuture<Reply> dispatchRequest(Request request) {
    if (dispatcher == null) {
      Identity identity = authenticator.finishAuthentication();
      if (identity == null) {
        closeSocket();
        return CompletableFuture.completedFuture(_ -> {});
      }
      usage = context.security().getQuotas().findUsage(identity).orElse(null);
      dispatcher =
          context.dispatcherFactory().createDispatcher(socket, identity, software);
    }
    if (followsOpenRequest || !openRequests.isEmpty()) {
      dispatcher.recordOverlap();
    }
    return dispatcher.dispatchRequest(request);
  }

  private void sendResponses() {
    while (!openRequests.isEmpty() && openRequests.getFirst().reply().isDone()) {
      OpenRequest open = openRequests.removeFirst();
      Reply reply = open.reply().join();
      followsOpenRequest = !waitingFrames.isEmpty();
      if (!reply.equals(Reply.NONE)) {
        socket.sendBytes(ResponseWriter.encodeResponse(open.request(), reply, computeThrottleMillis(open.request()),
            context.allocator()));
      }
    }
  }

  /** Returns how long the next request of this kind would wait for the user's quota, and so the client should pause. */
  private int computeThrottleMillis(Request request) {
    long delayNanos = usage == null ? 0 : switch (request.getKey()) {
      case PRODUCE -> usage.getAppends().computeDelayNanos();
      case FETCH -> Math.min(usage.getReads().computeDelayNanos(), MAX_FETCH_THROTTLE_NANOS);
      default -> 0;
    };
    return Math.clamp(Math.ceilDiv(delayNanos, TimeUnit.MILLISECONDS.toNanos(1)), 0, Integer.MAX_VALUE);
  }

  private void closeSocket() {
    closing = true;
    socket.close();
  }
}
