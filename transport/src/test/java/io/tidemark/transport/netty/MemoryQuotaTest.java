package io.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.transport.MemoryQuota;
import io.tidemark.transport.MemoryQuota.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class MemoryQuotaTest {
  private static final int MIB = 1 << 20;

  private final ManualTimerLoop loop = new ManualTimerLoop();
  private final MemoryQuota quota = new MemoryQuota(8 * MIB, loop);
  private final TrackingAllocator allocator = new TrackingAllocator();
  private final AtomicInteger frameCount = new AtomicInteger();

  @Test
  void grantsInOrderAndKeepsSmallReservationsApartFromLargeOnes() {
    Reservation holder = quota.reserve(16 * MIB);
    Reservation cancelled = quota.reserve(16 * MIB);
    Reservation first = quota.reserve(16 * MIB);
    Reservation second = quota.reserve(3 * MIB);
    assertThat(quota.reserve(MIB).isGranted()).isTrue();
    assertThat(first.isGranted()).isFalse();

    cancelled.close();
    holder.close();
    holder.close();

    assertThat(first.isGranted()).isTrue();
    assertThat(second.isGranted()).isFalse();
    assertThat(quota.getUsedBytes()).isEqualTo(17 * MIB);
  }

  @Test
  void reportsOnlyHoldersWithoutProgressAndOnlyWhileOthersWait() {
    List<String> stalled = new ArrayList<>();
    AtomicInteger progress = new AtomicInteger();
    quota.reserve(3 * MIB).watchProgress(() -> 0, () -> stalled.add("paused"));
    quota.reserve(3 * MIB).watchProgress(progress::incrementAndGet, () -> stalled.add("slow"));
    loop.runTimers(100);
    quota.reserve(3 * MIB);
    loop.runTimers(9);
    assertThat(stalled).isEmpty();

    loop.runTimers(1);

    assertThat(stalled).containsExactly("paused");
  }

  @Test
  void returnsMemoryWithTheLastSliceOfItsBuffer() {
    ByteBuf view = quota.reserve(100).attachTo(allocator.directBuffer(100).writeZero(100), () -> {});
    ByteBuf slice = view.retainedSlice(0, 10);
    view.release();
    assertThat(quota.getUsedBytes()).isEqualTo(100);

    slice.release();

    assertThat(quota.getUsedBytes()).isZero();
    assertThat(allocator.getAllocatedBytes()).isZero();
  }

  @Test
  void allocatesAndReservesAlmostNothingForAFrameHeader() {
    FrameDecoder decoder = createDecoder(createAdmission());

    decoder.decodeInput(Unpooled.wrappedBuffer(TestFrames.encodeFrameStart(1, 2 * MIB)));

    assertThat(allocator.getAllocatedBytes()).isLessThanOrEqualTo(1 << 10);
    assertThat(quota.getUsedBytes()).isZero();
  }

  @Test
  void stopsReadingALargeFrameUntilItsMemoryIsGranted() {
    FrameAdmission admission = createAdmission();
    FrameDecoder decoder = createDecoder(admission);
    Reservation holder = quota.reserve(16 * MIB);
    ByteBuf frame = Unpooled.wrappedBuffer(TestFrames.encodeFrame(1, 3 * MIB));

    decoder.decodeInput(frame.readRetainedSlice(64 << 10));
    assertThat(admission.isWaiting()).isTrue();
    assertThat(allocator.getAllocatedBytes()).isLessThanOrEqualTo(128 << 10);
    holder.close();
    assertThat(admission.isWaiting()).isFalse();
    decoder.decodeInput(frame);

    assertThat(frameCount).hasValue(1);
    assertThat(quota.getUsedBytes()).isZero();
  }

  @Test
  void leavesFramesInTheirSocketsOnceTheirBeginningsExceedTheLimit() {
    MemoryQuota smallQuota = new MemoryQuota(MIB, loop);
    Reservation holder = smallQuota.reserve(MIB);
    AtomicInteger closedCount = new AtomicInteger();
    List<FrameAdmission> admissions = new ArrayList<>();
    List<FrameDecoder> decoders = new ArrayList<>();
    int readBytes = 0;
    for (int index = 0; index < 500; index++) {
      var admission = new FrameAdmission(() -> smallQuota, frameBytes -> true, () -> {}, closedCount::incrementAndGet);
      admissions.add(admission);
      decoders.add(createDecoder(admission));
      for (ByteBuf frame = Unpooled.wrappedBuffer(TestFrames.encodeFrame(1, MIB)); !admission.isWaiting();) {
        ByteBuf input = frame.readRetainedSlice(Math.min(16 << 10, admission.getMaxReadBytes()));
        readBytes += input.readableBytes();
        decoders.get(index).decodeInput(input);
      }
    }

    assertThat(closedCount).hasValue(0);
    assertThat(readBytes).as("the limit, and 1 KiB per connection").isLessThan(MIB + (500 << 10));
    holder.close();
    for (int index = 0; index < 500; index++) {
      assertThat(admissions.get(index).isWaiting()).isFalse();
      decoders.get(index).releasePartialFrame();
    }
    assertThat(smallQuota.hasUnreservedRoom()).isTrue();
  }

  @Test
  void limitsReadsOnlyWhileOtherFramesWait() {
    FrameAdmission admission = createAdmission();
    Reservation holder = quota.reserve(16 * MIB);
    assertThat(admission.getMaxReadBytes()).isEqualTo(Integer.MAX_VALUE);

    quota.reserve(3 * MIB);
    assertThat(admission.getMaxReadBytes()).isEqualTo(16 << 10);

    holder.close();
    assertThat(admission.getMaxReadBytes()).isEqualTo(Integer.MAX_VALUE);
  }

  private FrameAdmission createAdmission() {
    return new FrameAdmission(() -> quota, frameBytes -> true, () -> {}, () -> {});
  }

  private FrameDecoder createDecoder(FrameAdmission admission) {
    return new FrameDecoder(allocator, (input, index) -> frameCount.incrementAndGet(), admission);
  }
}
