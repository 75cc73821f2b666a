package io.tidemark.http.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class LateCommandGuardTest {
  private static final long OLD_LOG_ID = 10;
  private static final long NEW_LOG_ID = 12;

  private final AtomicLong nanoTime = new AtomicLong();
  private final AtomicLong catalogOffset = new AtomicLong(OLD_LOG_ID);
  private final LateCommandGuard guard = new LateCommandGuard(nanoTime::get, catalogOffset::get);

  @Test
  void keepsALogThatWasCreatedDuringAPauseUntilTheWaitingRequestsAreRead() {
    recordSamples(1);
    nanoTime.addAndGet(Duration.ofSeconds(2).toNanos());
    catalogOffset.set(NEW_LOG_ID);

    assertThat(guard.beginDeletion()).accepts(OLD_LOG_ID).rejects(NEW_LOG_ID);
    recordSamples(2);
    assertThat(guard.beginDeletion()).rejects(NEW_LOG_ID);
    recordSamples(2);
    assertThat(guard.beginDeletion()).accepts(NEW_LOG_ID);
  }

  @Test
  void keepsALogThatWasCreatedDuringALongLookup() {
    LongPredicate mayDelete = guard.beginDeletion();
    assertThat(mayDelete).accepts(NEW_LOG_ID);

    catalogOffset.set(NEW_LOG_ID);
    recordSamples(5);

    assertThat(mayDelete).accepts(OLD_LOG_ID).rejects(NEW_LOG_ID);
  }

  @Test
  void allowsTheDeletionOfALogThatThisListenerCreatedBeforeTheRequestStarted() {
    nanoTime.addAndGet(Duration.ofSeconds(2).toNanos());
    LongPredicate earlierRequest = guard.beginDeletion();

    guard.recordCreation(NEW_LOG_ID);

    assertThat(earlierRequest).rejects(NEW_LOG_ID);
    assertThat(guard.beginDeletion()).accepts(NEW_LOG_ID);
  }

  @Test
  void refusesACommandWhoseClientHasLeftOrThatFollowsALongPause() {
    assertThatThrownBy(() -> guard.checkCommand(() -> false)).hasMessageContaining("closed the connection");
    nanoTime.addAndGet(Duration.ofSeconds(4).toNanos());
    guard.checkCommand(() -> true);

    nanoTime.addAndGet(Duration.ofSeconds(6).toNanos());

    assertThatThrownBy(() -> guard.checkCommand(() -> true)).hasMessageContaining("paused");
    recordSamples(4);
    guard.checkCommand(() -> true);
  }

  private void recordSamples(int sampleCount) {
    for (int index = 0; index < sampleCount; index++) {
      nanoTime.addAndGet(LateCommandGuard.SAMPLE_INTERVAL.toNanos());
      guard.recordSample();
    }
  }
}
