package io.tidemark.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Observes whether the kernel still transmits a socket's data. A full socket accepts more only after a third of its
 * buffer, of up to several MiB, has drained, so completed writes alone hide a slow reader's progress. Thread-safe.
 */
final class SendProgress {
  /** Exceeds the interval between two samples. */
  private static final long MAX_TRANSMISSION_AGE_MILLIS = 1_500;

  private final AtomicLong activeSampleCount = new AtomicLong();
  private final AtomicLong retransmissionCount = new AtomicLong();
  private volatile @Nullable EpollSocketChannel socket;

  /** Only the epoll transport has the kernel's statistics. */
  void attachChannel(Channel channel) {
    socket = channel instanceof EpollSocketChannel epollChannel ? epollChannel : null;
  }

  /** Returns the number of calls at which the kernel had recently transmitted new data. */
  long countActiveSamples() {
    EpollTcpInfo info = readTcpInfo();
    return info != null && info.retransmits() == 0 && info.lastDataSent() < MAX_TRANSMISSION_AGE_MILLIS
        ? activeSampleCount.incrementAndGet()
        : activeSampleCount.get();
  }

  /** Implements {@link io.tidemark.transport.Connection#sampleRoundTripNanos}. */
  long sampleRoundTripNanos() {
    EpollTcpInfo info = readTcpInfo();
    return info != null && retransmissionCount.getAndSet(info.totalRetrans()) == info.totalRetrans() && info.rtt() > 0
        ? TimeUnit.MICROSECONDS.toNanos(info.rtt())
        : Long.MAX_VALUE;
  }

  private @Nullable EpollTcpInfo readTcpInfo() {
    EpollSocketChannel current = socket;
    try {
      return current == null ? null : current.tcpInfo();
    } catch (ChannelException e) {
      // The socket has been closed.
      return null;
    }
  }
}
