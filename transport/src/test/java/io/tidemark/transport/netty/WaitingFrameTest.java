package io.tidemark.transport.netty;

import static io.tidemark.transport.netty.LoopbackFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.Address;
import io.tidemark.transport.MemoryQuota;
import io.tidemark.transport.MemoryQuota.Reservation;
import io.tidemark.transport.netty.LoopbackFixture.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A peer ends its connection while a frame waits for memory, and the rest of the frame is in the receiving socket. */
class WaitingFrameTest extends LoopbackTest {
  private static final int CAPACITY_BYTES = 1 << 20;
  private static final int WARM_UP_FRAME_COUNT = 64;
  private static final int PAYLOAD_BYTES = 192 << 10;

  private final MemoryQuota quota = new MemoryQuota(CAPACITY_BYTES, new ManualTimerLoop());
  private Socket socket;
  private Endpoint receiver;
  private Reservation holder;

  @BeforeEach
  void sendWaitingFrame() throws IOException, InterruptedException {
    Address address = fixture.listen(() -> new RecordingListener() {
      @Override
      public MemoryQuota getFrameQuota() {
        return quota;
      }
    });
    socket = new Socket(address.host(), address.port());
    receiver = fixture.acceptedEndpoints.take();
    // Traffic makes the kernel enlarge the receive window.
    for (int index = 0; index < WARM_UP_FRAME_COUNT; index++) {
      socket.getOutputStream().write(TestFrames.encodeFrame(1, PAYLOAD_BYTES));
      receiver.listener().expectFrame(1, PAYLOAD_BYTES);
    }
    waitUntil(() -> quota.getUsedBytes() == 0);
    holder = quota.reserve(CAPACITY_BYTES);
    byte[] frame = TestFrames.encodeFrame(2, PAYLOAD_BYTES);
    int startBytes = 2 * FrameAdmission.MAX_UNRESERVED_BYTES;
    socket.getOutputStream().write(frame, 0, startBytes);
    waitUntil(quota::hasWaiters);
    socket.getOutputStream().write(frame, startBytes, frame.length - startBytes);
  }

  @AfterEach
  void closeSocket() throws IOException {
    socket.close();
  }

  @Test
  void deliversTheFrameOfAClosedPeer() throws IOException, InterruptedException {
    socket.shutdownOutput();
    awaitCloseOrKeepAlives();
    holder.close();

    receiver.listener().expectFrame(2, PAYLOAD_BYTES);
    assertThat(receiver.listener().closeReason.join()).isEqualTo("closed by the peer");
  }

  @Test
  void buffersNoFrameOfAClosedPeerBeyondTheLimit() throws IOException {
    quota.addUnreservedBytes(CAPACITY_BYTES);

    socket.shutdownOutput();
    awaitCloseOrKeepAlives();

    assertThat(receiver.listener().frames).isEmpty();
  }

  @Test
  void buffersNoFrameBeyondTheLimitAfterAReset() throws IOException {
    quota.addUnreservedBytes(CAPACITY_BYTES);

    socket.setSoLinger(true, 0);
    socket.close();
    receiver.listener().closeReason.join();

    assertThat(receiver.listener().frames).isEmpty();
  }

  /** Keep-alive messages are an interval apart, in which the event loop sees the end of the input. */
  private void awaitCloseOrKeepAlives() throws IOException {
    InputStream input = socket.getInputStream();
    input.skipNBytes(input.available());
    int readCount = 0;
    while (readCount < 3 && input.read(new byte[1 << 10]) > 0) {
      readCount++;
    }
  }
}
