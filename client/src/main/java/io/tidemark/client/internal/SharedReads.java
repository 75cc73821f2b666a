package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one process that are limited by the network. One that is slightly ahead of another stops reading
 * from its source, and takes the other's records instead, so that one copy crosses the link. The former is a
 * <em>borrower</em>, and the latter its <em>lender</em>. Thread-safe. See
 * journal/decisions/191-shared-subscriptions.md.
 */
public final class SharedReads {
  /** A borrower waits until its lender has read this much. */
  private static final long MAX_DISTANCE_BYTES = 32 << 20;

  /** Identifies a log. Records that came without TLS are not passed to a client that requires it. */
  record LogKey(String cluster, boolean usesTls, long logId) {}

  /**
   * One delivery of a lender.
   *
   * @param previousEpochId the leader epoch id of the record before {@code fromOffset}
   * @param leaderEpochId that of the record before {@code endOffset}
   */
  record Delivery(ByteBuf batches, long fromOffset, long endOffset, long previousEpochId, long leaderEpochId,
      long visibleOffset) {
    Delivery retainCopy() {
      return new Delivery(batches.slice().retain(), fromOffset, endOffset, previousEpochId, leaderEpochId,
          visibleOffset);
    }
  }

  /** Called under the lock, on any thread. No method blocks. */
  interface Listener {
    /** Returns false if the borrower has no room. {@code delivery} is valid only during the call. */
    boolean offerDelivery(Delivery delivery);

    /** Reports that no further delivery will be offered. */
    void onLoanEnded();

    /** Asks for a new request to the source, after which a later subscription can borrow from this one. */
    void requestNewAttempt();
  }

  /** The state of one subscription, guarded by the lock. */
  static final class Member {
    private final LogKey key;
    private final Listener listener;
    private final long openSequence;
    private final List<Member> borrowers = new ArrayList<>();
    private @Nullable Member lender;
    private long attemptSequence;
    private long nextOffset;
    private boolean canLend;

    private Member(LogKey key, Listener listener, long openSequence) {
      this.key = key;
      this.listener = listener;
      this.openSequence = openSequence;
    }
  }

  private final AtomicLong sequence = new AtomicLong();
  private final Map<LogKey, List<Member>> membersByLog = new HashMap<>();

  /** Returns a number that orders an event after all earlier ones in this process. */
  long drawSequence() {
    return sequence.incrementAndGet();
  }

  /** {@code openSequence} was drawn before the subscription's first request. */
  synchronized Member addMember(LogKey key, Listener listener, long openSequence) {
    var member = new Member(key, listener, openSequence);
    membersByLog.computeIfAbsent(key, unused -> new ArrayList<>()).add(member);
    return member;
  }

  synchronized void removeMember(Member member) {
    stopBorrowing(member);
    stopLending(member);
    membersByLog.computeIfPresent(member.key, (unused, members) -> {
      members.remove(member);
      return members.isEmpty() ? null : members;
    });
  }

  /**
   * Records a delivery to {@code member}, and offers it to its borrowers.
   *
   * @param attemptSequence was drawn before the request that the delivery answers
   * @param canLend false if the member's listener is slow, which must not delay others
   */
  synchronized void recordDelivery(Member member, Delivery delivery, long attemptSequence, boolean canLend) {
    member.attemptSequence = attemptSequence;
    member.nextOffset = delivery.endOffset();
    member.canLend = canLend;
    if (!canLend) {
      stopLending(member);
    }
    for (Member borrower : List.copyOf(member.borrowers)) {
      if (!borrower.listener.offerDelivery(delivery)) {
        endLoan(borrower);
      }
    }
  }

  /** Makes {@code member} and its borrowers borrow from another member if there is one, and returns whether. */
  synchronized boolean startBorrowing(Member member, double bytesPerRecord) {
    Member lender = null;
    for (Member other : membersByLog.getOrDefault(member.key, List.of())) {
      long distance = member.nextOffset - other.nextOffset;
      if (other != member && other.lender == null && other.canLend && distance >= 0
          && distance * bytesPerRecord <= MAX_DISTANCE_BYTES
          && (lender == null || other.nextOffset < lender.nextOffset)) {
        lender = other;
      }
    }
    if (lender == null) {
      return false;
    }
    long attemptSequence = lender.attemptSequence;
    // The answers to an older request may be records that a restore had discarded before a borrower opened.
    if (member.openSequence > attemptSequence
        || member.borrowers.stream().anyMatch(borrower -> borrower.openSequence > attemptSequence)) {
      lender.listener.requestNewAttempt();
      return false;
    }
    moveBorrowers(member, lender);
    member.lender = lender;
    lender.borrowers.add(member);
    return true;
  }

  /** Ends the loan of {@code member}, without a call of its listener. */
  synchronized void stopBorrowing(Member member) {
    if (member.lender != null) {
      member.lender.borrowers.remove(member);
      member.lender = null;
      member.canLend = false;
    }
  }

  /** Replaces the member's lender, which gets no borrower until its next delivery. */
  synchronized void reportIdleLender(Member member) {
    if (member.lender != null) {
      stopLending(member.lender);
    }
  }

  /** The borrower that began at the lowest offset reads from its source, and lends to the others. */
  private void stopLending(Member member) {
    member.canLend = false;
    member.borrowers.stream().min(Comparator.comparingLong(borrower -> borrower.nextOffset)).ifPresent(successor -> {
      endLoan(successor);
      moveBorrowers(member, successor);
    });
  }

  private static void moveBorrowers(Member oldLender, Member newLender) {
    oldLender.borrowers.forEach(borrower -> borrower.lender = newLender);
    newLender.borrowers.addAll(oldLender.borrowers);
    oldLender.borrowers.clear();
  }

  private void endLoan(Member borrower) {
    stopBorrowing(borrower);
    borrower.listener.onLoanEnded();
  }
}
