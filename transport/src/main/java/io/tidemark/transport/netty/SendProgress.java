package io.tidemark.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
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
  private volatile @Nullable EpollSocketChannel socket;

  /** Only the epoll transport has the kernel's statistics. */
  void attachChannel(Channel channel) {
    socket = channel instanceof EpollSocketChannel epollChannel ? epollChannel : null;
  }

  /** Returns the number of calls at which the kernel had recently transmitted new data. */
  long countActiveSamples() {
    EpollSocketChannel current = socket;
    return current != null && isTransmitting(current) ? activeSampleCount.incrementAndGet() : activeSampleCount.get();
  }

  private static boolean isTransmitting(EpollSocketChannel channel) {
    try {
      EpollTcpInfo info = channel.tcpInfo();
      return info.retransmits() == 0 && info.lastDataSent() < MAX_TRANSMISSION_AGE_MILLIS;
    } catch (ChannelException e) {
      // The socket has been closed.
      return false;
    }
  }
}
