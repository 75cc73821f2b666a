package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.BlockRange;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.message.StreamControl.FetchBlocks;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves one log to other proxies: it announces what this one has, and passes each part on as soon as it arrives. It
 * never fetches anything for a peer. Each peer checks the history, the floor and the rights for its own readers.
 */
final class PeerStreams {
  /** An announcement shares the packet of a part, unless a peer gets none for twice this time. */
  private static final long ANNOUNCEMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  /** Far above what a peer's window leaves in the queue. */
  private static final long MAX_QUEUED_BYTES = 16 << 20;
  private static final Failure NOT_CACHED =
      Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "this proxy does not have the position, and is not fetching it");

  /** What the proxy has of the log. */
  interface Parts {
    long getEndOffset();

    long getEndPosition();

    List<BlockRange> listRanges();

    /** Returns the part that covers {@code position}, or null. */
    @Nullable
    RetainedPart retainPart(long position);
  }

  /** A part with one reference to its batches. */
  record RetainedPart(BlockPart part, ByteBuf batches) {}

  /** The rest of a request. */
  private record Fetch(Stream stream, long id, long position, long endPosition) {}

  private final Parts parts;
  private final EventLoop loop;
  private final Set<Stream> streams = new LinkedHashSet<>();
  /** The requests that wait for a part, by its position. */
  private final NavigableMap<Long, List<Fetch>> waitingFetches = new TreeMap<>();
  private boolean announcementScheduled;

  PeerStreams(Parts parts, EventLoop loop) {
    this.parts = parts;
    this.loop = loop;
  }

  Stream openStream(Connection connection, long requestId) {
    var stream = new Stream(connection, requestId);
    streams.add(stream);
    connection.send(requestId, new ReadResponse.Subscribed(parts.getEndOffset(), parts.getEndOffset(), 0,
        Optional.empty(), false, 0, Optional.of(parts.getEndPosition())));
    stream.announceRanges(parts.listRanges());
    return stream;
  }

  /** Answers the requests that wait for {@code part}, which {@link Parts#retainPart} must find. */
  void offerPart(BlockPart part) {
    Map<Long, List<Fetch>> covered = waitingFetches.subMap(part.fromPosition(), part.endPosition());
    if (!covered.isEmpty()) {
      List<Fetch> fetches = new ArrayList<>();
      covered.values().forEach(fetches::addAll);
      covered.clear();
      fetches.forEach(this::continueFetch);
    }
    scheduleAnnouncement();
  }

  /** Refuses the waiting requests that no upstream will answer any more. */
  void refuseUnreachableFetches() {
    List<Fetch> fetches = waitingFetches.values().stream().flatMap(List::stream).toList();
    waitingFetches.clear();
    fetches.forEach(this::continueFetch);
    scheduleAnnouncement();
  }

  /** Sends the ranges soon, to the peers that do not have the present ones. */
  void scheduleAnnouncement() {
    if (!announcementScheduled && !streams.isEmpty()) {
      announcementScheduled = true;
      loop.schedule(ANNOUNCEMENT_INTERVAL_NANOS, () -> {
        announcementScheduled = false;
        List<BlockRange> ranges = parts.listRanges();
        for (Stream stream : streams) {
          if (stream.isAnnouncementOlderThan(2 * ANNOUNCEMENT_INTERVAL_NANOS)) {
            stream.announceRanges(ranges);
          } else if (!ranges.equals(stream.announcedRanges)) {
            scheduleAnnouncement();
          }
        }
      });
    }
  }

  void close(Failure reason) {
    List.copyOf(streams).forEach(stream -> stream.fail(reason));
  }

  /** Sends the parts that are here, and then lets the request wait, or refuses it. */
  private void continueFetch(Fetch fetch) {
    Stream stream = fetch.stream();
    stream.fetches.remove(fetch.id());
    long position = fetch.position();
    while (position < fetch.endPosition()) {
      if (stream.connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
        stream.refuseFetch(fetch);
        return;
      }
      RetainedPart found = parts.retainPart(position);
      if (found == null) {
        awaitPart(new Fetch(stream, fetch.id(), position, fetch.endPosition()));
        return;
      }
      stream.connection.send(stream.requestId,
          new ReadResponse.BlockData(fetch.id(), found.part(), parts.getEndOffset(), parts.getEndPosition()),
          List.of(found.batches()));
      position = found.part().endPosition();
      if (stream.isAnnouncementOlderThan(ANNOUNCEMENT_INTERVAL_NANOS / 2)) {
        stream.announceRanges(parts.listRanges());
      }
    }
  }

  private void awaitPart(Fetch fetch) {
    for (BlockRange range : parts.listRanges()) {
      if (range.endPosition() <= fetch.position() && fetch.position() < range.limitPosition()) {
        fetch.stream().fetches.put(fetch.id(), fetch);
        waitingFetches.computeIfAbsent(fetch.position(), _ -> new ArrayList<>()).add(fetch);
        return;
      }
    }
    fetch.stream().refuseFetch(fetch);
  }

  private void removeWaitingFetch(Fetch fetch) {
    waitingFetches.computeIfPresent(fetch.position(),
        (_, fetches) -> fetches.remove(fetch) && fetches.isEmpty() ? null : fetches);
  }

  /** The requests of one peer. */
  final class Stream {
    private final Connection connection;
    private final long requestId;
    private final Map<Long, Fetch> fetches = new HashMap<>();
    private List<BlockRange> announcedRanges = List.of();
    private long announcedNanos = loop.getNanoTime();

    private Stream(Connection connection, long requestId) {
      this.connection = connection;
      this.requestId = requestId;
    }

    void handleControl(StreamControl control) {
      if (isClosed()) {
        return;
      }
      if (control instanceof FetchBlocks request) {
        if (fetches.size() >= FetchBlocks.MAX_OPEN_COUNT || fetches.containsKey(request.fetchId())) {
          fail(Failure.of(ErrorCode.LIMIT_EXCEEDED, "fetchId=" + request.fetchId() + " is in use, or the stream has "
              + FetchBlocks.MAX_OPEN_COUNT + " open requests"));
        } else {
          continueFetch(new Fetch(this, request.fetchId(), request.fromPosition(), request.endPosition()));
        }
      } else if (control instanceof StreamControl.CancelFetch cancellation) {
        Optional.ofNullable(fetches.remove(cancellation.fetchId())).ifPresent(PeerStreams.this::removeWaitingFetch);
      } else if (control instanceof StreamControl.Unsubscribe) {
        close();
      }
    }

    boolean isClosed() {
      return !streams.contains(this);
    }

    void close() {
      streams.remove(this);
      fetches.values().forEach(PeerStreams.this::removeWaitingFetch);
      fetches.clear();
    }

    private void fail(Failure failure) {
      connection.send(requestId, failure);
      close();
    }

    private void refuseFetch(Fetch fetch) {
      connection.send(requestId, new ReadResponse.FetchRefused(fetch.id(), NOT_CACHED));
    }

    private boolean isAnnouncementOlderThan(long ageNanos) {
      return loop.getNanoTime() - announcedNanos >= ageNanos;
    }

    private void announceRanges(List<BlockRange> ranges) {
      if (!ranges.equals(announcedRanges) && connection.getQueuedBytes() <= MAX_QUEUED_BYTES) {
        announcedRanges = ranges;
        announcedNanos = loop.getNanoTime();
        connection.send(requestId, new ReadResponse.BlockRanges(ranges));
      }
    }
  }
}
