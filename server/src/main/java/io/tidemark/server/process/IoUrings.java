package io.tidemark.server.process;

import io.tidemark.storage.fs.AsyncWriter;
import io.tidemark.storage.fs.IoUring;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.transport.EventLoop;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The io_uring of each event loop that hosts a replica, for the setting {@code async-writes}. */
final class IoUrings implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(IoUrings.class);

  private final RealFileSystem fileSystem;
  private final Map<EventLoop, Optional<IoUring>> ringsByLoop = new ConcurrentHashMap<>();

  IoUrings(RealFileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Call it on {@code loop}. Returns empty if the kernel or a container does not allow io_uring. */
  Optional<AsyncWriter> findWriter(EventLoop loop) {
    return ringsByLoop.computeIfAbsent(loop, this::openRing).map(AsyncWriter.class::cast);
  }

  /** Call it once the event loops have stopped. */
  @Override
  public void close() {
    ringsByLoop.values().forEach(ring -> ring.ifPresent(IoUring::close));
    ringsByLoop.clear();
  }

  private Optional<IoUring> openRing(EventLoop loop) {
    try {
      IoUring ring = fileSystem.openIoUring(loop);
      if (loop.watchDescriptor(ring.getDescriptor(), ring::completeWrites)) {
        return Optional.of(ring);
      }
      ring.close();
      LOGGER.warn("async-writes=true needs Netty's epoll transport, which did not load; continuing with write threads");
    } catch (IOException e) {
      LOGGER.warn("async-writes=true is not possible on this host; continuing with write threads: {}", e.getMessage());
    }
    return Optional.empty();
  }
}
