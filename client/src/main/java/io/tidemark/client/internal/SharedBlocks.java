package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.block.BlockPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent blocks of the readers of one process, so that a congested link carries a log once. A member that fetches
 * is a <em>supplier</em> and keeps its latest parts. A member whose next part a supplier has, or is about to fetch,
 * takes it from there. A supplier never waits for another member, and none waits for a supplier whose listener is
 * blocked. Thread-safe.
 */
public final class SharedBlocks {
  /** For the parts of one log, divided among its suppliers. */
  private static final long CAPACITY_BYTES = 32 << 20;
  /** Readers that begin to share wait for the last of them, if it is no further behind than this. */
  private static final long MAX_WAIT_BYTES = CAPACITY_BYTES / 2;

  /** A log of one cluster. Records that arrived without TLS are not given to a client that requires it. */
  record LogKey(String cluster, boolean usesTls, long logId) {}

  /** A part with its batches. */
  record CachedPart(BlockPart part, ByteBuf batches) {}

  /**
   * What a member should do next.
   *
   * @param supplierPosition how far its supplier has fetched, or {@link #FETCH} if it must fetch itself
   * @param next the retained part that holds its next record, if the supplier has that already
   */
  record Step(long supplierPosition, @Nullable CachedPart next) {
    static final long FETCH = -1;
  }

  private final Map<LogKey, List<Member>> membersByLog = new HashMap<>();
  /** Orders the joins and the additions of parts. */
  private long sequence;

  /** Adds a reader. {@code wakeUp} runs, under this lock, when a step for which it waits may have changed. */
  synchronized Member join(LogKey key, Runnable wakeUp) {
    var member = new Member(key, membersByLog.computeIfAbsent(key, unused -> new ArrayList<>()), wakeUp, ++sequence);
    member.members.add(member);
    return member;
  }

  /** One reader of a log. */
  final class Member {
    private final LogKey key;
    private final List<Member> members;
    private final Runnable wakeUp;
    private final long joinSequence;
    /** Consecutive parts with records, by end offset. Empty unless this is a supplier. */
    private final NavigableMap<Long, CachedPart> parts = new TreeMap<>();
    private long sizeBytes;
    /** The sequence number of the latest fetched part, or 0 unless this is a supplier that has one. */
    private long fetchSequence;
    private long position;
    private long offset;
    /** Whether parts were dropped, so that a reader behind them is far behind, and not one that began later. */
    private boolean hasEvicted;
    private boolean isBlocked;
    private boolean isWaiting;

    private Member(LogKey key, List<Member> members, Runnable wakeUp, long joinSequence) {
      this.key = key;
      this.members = members;
      this.wakeUp = wakeUp;
      this.joinSequence = joinSequence;
    }

    /** Adds the next part that this member has fetched, and retains {@code batches} as long as it needs. */
    void addPart(BlockPart part, ByteBuf batches) {
      synchronized (SharedBlocks.this) {
        fetchSequence = ++sequence;
        position = part.endPosition();
        offset = part.endOffset();
        if (members.size() == 1) {
          dropParts(0);
          hasEvicted = false;
        } else if (batches.isReadable()) {
          parts.put(offset, new CachedPart(part, batches.retainedSlice()));
          sizeBytes += batches.readableBytes();
          dropParts(CAPACITY_BYTES / members.stream().filter(member -> member.fetchSequence > 0).count());
        }
        wakeUpOthers();
      }
    }

    /** Records whether this member's listener has no room, so that it fetches nothing. */
    void setBlocked(boolean blocked) {
      synchronized (SharedBlocks.this) {
        if (isBlocked != blocked) {
          isBlocked = blocked;
          wakeUpOthers();
        }
      }
    }

    /**
     * Decides for this member, which has the log up to {@code nextOffset} and {@code nextPosition}. Unless the result
     * is to fetch, it is no longer a supplier.
     */
    Step chooseStep(long nextOffset, long nextPosition) {
      synchronized (SharedBlocks.this) {
        Member awaited = null;
        for (Member other : members) {
          // Parts from before this member's barrier may be of a history that a restore has replaced since.
          if (other == this || other.fetchSequence < joinSequence) {
            continue;
          }
          CachedPart next = other.findPart(nextOffset);
          if (next != null) {
            stopSupplying();
            return new Step(other.position, new CachedPart(next.part(), next.batches().retainedSlice()));
          }
          if (!other.isBlocked && other.offset <= nextOffset && nextPosition - other.position <= MAX_WAIT_BYTES
              && (other.offset == nextOffset || !hasEvicted && findPart(other.offset) == null)) {
            awaited = other;
          }
        }
        if (awaited == null) {
          // The others follow this member from now on, and not only once its first part has arrived.
          fetchSequence = fetchSequence == 0 ? ++sequence : fetchSequence;
          position = nextPosition;
          offset = nextOffset;
          return new Step(Step.FETCH, null);
        }
        stopSupplying();
        isWaiting = true;
        return new Step(awaited.position, null);
      }
    }

    void leave() {
      synchronized (SharedBlocks.this) {
        members.remove(this);
        stopSupplying();
        if (members.isEmpty()) {
          membersByLog.remove(key);
        }
      }
    }

    private @Nullable CachedPart findPart(long nextOffset) {
      Map.Entry<Long, CachedPart> entry = parts.higherEntry(nextOffset);
      return entry != null && entry.getValue().part().firstOffset() <= nextOffset ? entry.getValue() : null;
    }

    private void stopSupplying() {
      if (fetchSequence > 0) {
        fetchSequence = 0;
        dropParts(0);
        hasEvicted = false;
        wakeUpOthers();
      }
    }

    private void dropParts(long maxBytes) {
      while (sizeBytes > maxBytes) {
        ByteBuf batches = parts.pollFirstEntry().getValue().batches();
        sizeBytes -= batches.readableBytes();
        batches.release();
        hasEvicted = true;
      }
    }

    private void wakeUpOthers() {
      for (Member other : members) {
        if (other.isWaiting && other != this) {
          other.isWaiting = false;
          other.wakeUp.run();
        }
      }
    }
  }
}
