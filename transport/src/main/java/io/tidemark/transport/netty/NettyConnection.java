package io.tidemark.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannelConfig;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.protocol.frame.FrameCodec.Frame;
import io.tidemark.protocol.frame.OversizedMessageException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.Response;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.MemoryQuota;
import io.tidemark.transport.RawFrameListener;
import io.tidemark.transport.ResponseBudget;
import io.tidemark.transport.tls.TlsContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A TCP connection. Apart from the methods of {@link Connection}, it is confined to its event loop. */
final class NettyConnection implements Connection {
  static final String NETWORK_CLOSED_REASON = "the network was closed";

  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);
  private static final long KEEP_ALIVE_INTERVAL_NANOS = 100_000_000;
  /** Less than this is reported to the budget only if a flush leaves it unsent, which saves a lock per frame. */
  private static final long MAX_UNREPORTED_BYTES = 256 << 10;

  private final ByteBufAllocator allocator;
  private final String peerName;
  private final OutboundQueue outboundQueue;
  private final FrameDecoder decoder;
  private final FrameProgress frameProgress = new FrameProgress();
  private final SendProgress sendProgress = new SendProgress();
  private final FrameAdmission admission = new FrameAdmission(this::getFrameQuota, this::acceptsFrame,
      this::onWaitingChanged,
      () -> closeLater("its incomplete frame held memory that other clients needed"));
  private final Runnable flushTask = this::flushFrames;
  /** The first reason for closing. Once it is set, no frame is delivered. */
  private final AtomicReference<@Nullable String> closeReason = new AtomicReference<>();
  private volatile boolean reading = true;
  private volatile NettyEventLoop eventLoop;

  private @Nullable ConnectionListener listener;
  private @Nullable Channel channel;
  private volatile String peerHost = "";
  private ResponseBudget.@Nullable Account responseAccount;
  /** Whether this process opened the connection. Only then can large responses arrive. */
  private boolean outgoing;
  private boolean flushScheduled;
  private boolean keepAliveScheduled;
  private boolean moving;
  private boolean closed;

  NettyConnection(NettyEventLoop eventLoop, ByteBufAllocator allocator, String peerName) {
    this.eventLoop = eventLoop;
    this.allocator = allocator;
    this.peerName = peerName;
    outboundQueue = new OutboundQueue(allocator, this::reportReleasedMemory);
    decoder = new FrameDecoder(allocator, this::deliverFrame, admission);
  }

  @Override
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public void send(long requestId, Message message, List<ByteBuf> payload) {
    onFrameQueued(outboundQueue.addFrame(requestId, message, payload));
  }

  @Override
  public void sendDeferred(long requestId, Message message) {
    runOnLoop(() -> send(requestId, message));
  }

  @Override
  public void sendBytes(List<ByteBuf> bytes) {
    onFrameQueued(outboundQueue.addBytes(bytes));
  }

  private void onFrameQueued(boolean isFirstFrame) {
    if (eventLoop.inEventLoop()) {
      scheduleFlush();
      if (responseAccount != null
          && outboundQueue.estimateHeldBytes() - responseAccount.getHeldBytes() > MAX_UNREPORTED_BYTES) {
        reportHeldMemory();
      }
    } else if (isFirstFrame) {
      executeOnLoop(this::scheduleFlush);
    }
  }

  @Override
  public Optional<X509Certificate> getPeerCertificate() {
    return Optional.ofNullable(channel).flatMap(TlsContext::findPeerCertificate);
  }

  @Override
  public String getPeerHost() {
    return peerHost;
  }

  @Override
  public long getQueuedBytes() {
    return outboundQueue.getQueuedBytes();
  }

  @Override
  public long sampleRoundTripNanos() {
    return sendProgress.sampleRoundTripNanos();
  }

  @Override
  public long getSendProgress() {
    return outboundQueue.getWrittenBytes() + sendProgress.countActiveSamples();
  }

  @Override
  public void setReading(boolean reading) {
    this.reading = reading;
    runOnLoop(() -> {
      admission.retryDeferredFrame();
      applyReading();
    });
  }

  @Override
  public void moveTo(EventLoop target, BooleanSupplier isAllowed) {
    if (!moving && !target.equals(eventLoop) && target instanceof NettyEventLoop nettyTarget) {
      moving = true;
      eventLoop.execute(() -> detachChannel(nettyTarget, isAllowed));
    }
  }

  @Override
  public void close() {
    closeLater("closed locally");
  }

  @Override
  public String toString() {
    return "connection with " + peerName;
  }

  /** Creates the listener, and returns false if the connection had to be closed. */
  boolean open(Function<Connection, ConnectionListener> listenerFactory) {
    try {
      listener = listenerFactory.apply(this);
      decoder.configureFraming(listener);
      ResponseBudget budget = listener.getResponseBudget();
      responseAccount = budget == null
          ? null
          : budget.openAccount(() -> closeLater("it left responses unread while the node had no memory for more"));
    } catch (RuntimeException e) {
      handleException(e);
    }
    if (listener == null || !eventLoop.addConnection(this)) {
      closeNow(NETWORK_CLOSED_REASON);
    }
    return !closed;
  }

  void requestTls(Runnable startHandshake) {
    Objects.requireNonNull(listener).onTlsRequested(startHandshake);
  }

  /** Takes ownership of an unregistered channel, and runs {@code onRegistered} once the loop serves it. */
  void attachChannel(Channel newChannel, Runnable onRegistered) {
    SocketChannelConfig config = (SocketChannelConfig) newChannel.config();
    if (newChannel.remoteAddress() instanceof InetSocketAddress address) {
      peerHost = address.getAddress().getHostAddress();
    }
    newChannel.pipeline().addLast(new ChannelEventHandler());
    // Ciphertext cannot be read into the buffer of a frame.
    var readBuffers = new ReadBufferAllocator(TlsPipeline.hasTls(newChannel) ? () -> null : decoder::retainReadBuffer,
        admission);
    config.setAllocator(allocator).setRecvByteBufAllocator(readBuffers).setAutoRead(reading);
    eventLoop.registerChannel(newChannel).addListener(registration -> {
      if (!registration.isSuccess()) {
        closeNow("cannot register the socket: " + registration.cause());
        return;
      }
      channel = newChannel;
      sendProgress.attachChannel(newChannel);
      try {
        config.setTcpNoDelay(true).setKeepAlive(true);
        onRegistered.run();
      } catch (RuntimeException e) {
        closeNow("cannot configure the socket: " + e);
      }
    });
  }

  void handleConnected() {
    outgoing = true;
    scheduleFlush();
    try {
      if (!isClosing()) {
        Objects.requireNonNull(listener).onConnected(this);
      }
    } catch (RuntimeException e) {
      handleException(e);
    }
  }

  boolean isClosing() {
    return closeReason.get() != null;
  }

  /** Closes the connection in a later task. May be called from any thread. */
  void closeLater(String reason) {
    if (closeReason.compareAndSet(null, reason)) {
      outboundQueue.close();
      executeOnLoop(() -> closeNow(reason));
    }
  }

  /** Releases the queued frames of a connection whose event loop stopped before it could be opened. */
  void abandon() {
    outboundQueue.discardFrames();
  }

  /** Closes the connection and notifies the listener. Never call it from within a method of the listener. */
  void closeNow(String reason) {
    if (closed) {
      return;
    }
    closed = true;
    closeReason.compareAndSet(null, reason);
    eventLoop.removeConnection(this);
    if (responseAccount != null) {
      responseAccount.close();
    }
    if (channel != null) {
      flushFrames();
      channel.close();
    }
    outboundQueue.discardFrames();
    decoder.releasePartialFrame();
    try {
      if (listener != null) {
        listener.onClosed(this, Objects.requireNonNull(closeReason.get()));
      }
    } catch (RuntimeException e) {
      LOGGER.error("The listener of the {} failed in onClosed", this, e);
    }
  }

  void scheduleFlush() {
    if (!flushScheduled && channel != null) {
      flushScheduled = true;
      eventLoop.addFlushTask(flushTask);
    }
  }

  /** Queues a task that follows the connection if it moves first. */
  private void executeOnLoop(Runnable task) {
    eventLoop.execute(() -> {
      if (eventLoop.inEventLoop()) {
        task.run();
      } else {
        executeOnLoop(task);
      }
    });
  }

  private void runOnLoop(Runnable task) {
    if (eventLoop.inEventLoop()) {
      task.run();
    } else {
      executeOnLoop(task);
    }
  }

  private @Nullable MemoryQuota getFrameQuota() {
    return listener == null ? null : listener.getFrameQuota();
  }

  private boolean acceptsFrame(int frameBytes) {
    return listener == null || listener.acceptsFrame(frameBytes);
  }

  private void onWaitingChanged() {
    runOnLoop(this::applyReading);
  }

  private void applyReading() {
    if (channel != null) {
      channel.config().setAutoRead(reading && !admission.isWaiting());
    }
    scheduleKeepAlive();
  }

  /** The client's pings wait behind its frame, so it needs another sign that this node runs. */
  private void scheduleKeepAlive() {
    if (admission.isWaiting() && !keepAliveScheduled && !(listener instanceof RawFrameListener)) {
      keepAliveScheduled = true;
      eventLoop.schedule(KEEP_ALIVE_INTERVAL_NANOS, () -> runOnLoop(() -> {
        keepAliveScheduled = false;
        if (getQueuedBytes() == 0) {
          send(0, Response.DONE);
        }
        scheduleKeepAlive();
      }));
    }
  }

  private void detachChannel(NettyEventLoop target, BooleanSupplier isAllowed) {
    Channel detached = channel;
    flushFrames();
    // A partly written frame waits for an event of the old loop.
    if (detached == null || isClosing() || !isAllowed.getAsBoolean() || detached.unsafe().outboundBuffer() == null
        || !detached.unsafe().outboundBuffer().isEmpty()) {
      moving = false;
      return;
    }
    channel = null;
    detached.config().setAutoRead(false);
    // The change of owner is the last thing that the old loop does with this connection in its iteration.
    detached.deregister().addListener(unused -> eventLoop.addFlushTask(() -> {
      eventLoop.removeConnection(this);
      eventLoop = target;
      if (!target.tryExecute(() -> reattachChannel(detached))) {
        detached.unsafe().closeForcibly();
        closeNow(NETWORK_CLOSED_REASON);
      }
    }));
  }

  private void reattachChannel(Channel detached) {
    eventLoop.registerChannel(detached).addListener(registration -> {
      moving = false;
      if (closed || !registration.isSuccess() || !eventLoop.addConnection(this)) {
        detached.close();
        closeNow("cannot move the connection to another event loop");
        return;
      }
      channel = detached;
      applyReading();
      scheduleFlush();
    });
  }

  private void flushFrames() {
    flushScheduled = false;
    if (channel != null && channel.isActive()) {
      outboundQueue.flushTo(channel, this::handleException);
      reportHeldMemory();
    }
  }

  private void reportHeldMemory() {
    if (responseAccount != null) {
      responseAccount.updateUsage(outboundQueue.estimateHeldBytes(), outboundQueue.getWrittenBytes());
    }
  }

  private void reportReleasedMemory() {
    if (responseAccount != null && responseAccount.getHeldBytes() > 0) {
      reportHeldMemory();
    }
  }

  /** The side that opened the connection waits for receipts or pings, and takes any message for a sign of life. */
  private void reportFrameProgress() {
    int frameBytes = decoder.getPartialFrameBytes();
    if (frameBytes > 0 && !isClosing() && frameProgress.isReportDue(frameBytes, eventLoop.getNanoTime())) {
      if (!outgoing && getQueuedBytes() == 0) {
        send(0, Response.DONE);
      }
      Objects.requireNonNull(listener).onFrameProgress(this);
    }
  }

  private void deliverFrame(ByteBuf input, int index) {
    frameProgress.onFrameCompleted();
    if (listener instanceof RawFrameListener rawListener) {
      if (!isClosing()) {
        rawListener.onFrame(input.slice(index + Integer.BYTES, input.getInt(index)));
      }
      return;
    }
    Frame frame;
    try {
      frame = outgoing ? FrameCodec.readFrame(input, index) : FrameCodec.readRequestFrame(input, index);
    } catch (OversizedMessageException e) {
      // The framing is intact, so the other requests on this connection continue.
      send(e.getRequestId(), Failure.of(ErrorCode.LIMIT_EXCEEDED, Objects.requireNonNull(e.getMessage())));
      return;
    }
    if (!isClosing()) {
      Objects.requireNonNull(listener).onMessage(this, frame.requestId(), frame.message(), frame.payload());
    }
  }

  private void handleException(Throwable cause) {
    String description = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    if (cause instanceof MalformedDataException) {
      LOGGER.warn("Closing the {} after a malformed frame: {}", this, description);
      if (!(listener instanceof RawFrameListener)) {
        send(0, Failure.of(ErrorCode.MALFORMED_REQUEST, description));
      }
    } else if (!(cause instanceof IOException)) {
      LOGGER.error("Closing the {} after an unexpected exception", this, cause);
    }
    closeLater(description);
  }

  private final class ChannelEventHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
      eventLoop.recordInput();
      if (isClosing()) {
        ((ByteBuf) input).release();
      } else {
        decoder.decodeInput((ByteBuf) input);
        reportFrameProgress();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      closeNow("closed by the peer");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      handleException(cause);
    }
  }
}
