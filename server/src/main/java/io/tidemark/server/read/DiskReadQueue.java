package io.tidemark.server.read;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The readers of one source that wait for records from disk. One read serves every waiting reader whose offset it
 * covers. Of the two concurrent reads, one takes the readers in turn and the other serves the lowest offset, so readers
 * converge on common offsets and then cost no more than one (journal/decisions/41-catch-up.md).
 */
final class DiskReadQueue<R> {
  /** The choice of the reader for whom a read is made. Each has at most one read in progress. */
  enum Policy {
    LOWEST_OFFSET, LONGEST_WAIT
  }

  /** A reader's next offset or position, and the most bytes that it can take. */
  record Request<R>(R reader, long offset, int maxBytes) {}

  private final SequencedMap<R, Request<R>> requests = new LinkedHashMap<>();
  private final Map<Policy, Long> offsetsInProgress = new EnumMap<>(Policy.class);

  boolean isEmpty() {
    return requests.isEmpty();
  }

  void addRequest(Request<R> request) {
    requests.putLast(request.reader(), request);
  }

  void removeRequests(Predicate<R> selects) {
    requests.keySet().removeIf(selects);
  }

  /** Chooses the request to read next, if one is not being read already. It stays queued until a read covers it. */
  Optional<Request<R>> startRead(Policy policy) {
    Stream<Request<R>> candidates = requests.values().stream()
        .filter(request -> !offsetsInProgress.containsValue(request.offset()));
    Optional<Request<R>> chosen = policy == Policy.LOWEST_OFFSET
        ? candidates.min(Comparator.comparingLong(Request::offset))
        : candidates.findFirst();
    chosen.ifPresent(request -> offsetsInProgress.put(policy, request.offset()));
    return chosen;
  }

  /** Removes and returns the requests for the offset that was read, and for later ones below {@code endOffset}. */
  List<Request<R>> completeRead(Policy policy, long endOffset) {
    long firstOffset = Objects.requireNonNull(offsetsInProgress.remove(policy));
    List<Request<R>> covered = requests.values().stream()
        .filter(request -> request.offset() >= firstOffset && request.offset() < Math.max(endOffset, firstOffset + 1))
        .toList();
    covered.forEach(request -> requests.remove(request.reader()));
    return covered;
  }

  List<Request<R>> removeAllRequests() {
    List<Request<R>> removed = List.copyOf(requests.values());
    requests.clear();
    return removed;
  }
}
