package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.model.Address;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SubscriptionSharingTest {
  private static final int WINDOW_BYTES = 1 << 20;
  private static final long EPOCH_ID = 5;
  private static final Address REMOTE_SOURCE = Address.parse("node-1:7400");

  /** Stands in for a subscription, whose source accepts a request only when the test says so. */
  private final class Reader implements SubscriptionSharing.Owner {
    final CreditWindow window = new CreditWindow(WINDOW_BYTES);
    final SubscriptionSharing sharing;
    long nextOffset;
    long leaderEpochId = EPOCH_ID;
    int requestCount;

    Reader(ClientContext readerContext) {
      sharing = new SubscriptionSharing(readerContext, 1, window, this);
    }

    @Override
    public void deliverRecords(ByteBuf batches, long endOffset, ReadResponse.Records records) {
      sharing.recordDelivery(new SharedReads.Delivery(batches, nextOffset, endOffset, leaderEpochId,
          records.leaderEpochId(), records.visibleOffset()));
      nextOffset = endOffset;
      leaderEpochId = records.leaderEpochId();
    }

    @Override
    public void resubscribe() {
      requestCount++;
      sharing.setSourceOpen(false);
      sharing.startAttempt(REMOTE_SOURCE, true);
    }

    void receiveUpTo(long endOffset, long epochId) {
      deliverRecords(payload, endOffset, new ReadResponse.Records(1_000, false, epochId));
      cluster.takeRequests(0);
    }

    void acceptRequest() {
      sharing.setSourceOpen(true);
      cluster.takeRequests(0);
    }
  }

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final ClientContext context = cluster.connectClient(ClientOptions.DEFAULTS).getContext();
  private final ByteBuf payload = Unpooled.buffer().writeZero(100);
  private final Reader lender = new Reader(context);
  private final Reader borrower = new Reader(context);

  @BeforeEach
  void startLoan() {
    lender.resubscribe();
    lender.receiveUpTo(10, EPOCH_ID);
    assertThat(lender.sharing.startSharing()).isFalse();
    borrower.resubscribe();
    borrower.receiveUpTo(20, EPOCH_ID);
    assertThat(borrower.sharing.startSharing()).isTrue();
    borrower.requestCount = 0;
  }

  @AfterEach
  void verifyBuffersAreReleased() {
    borrower.sharing.close();
    lender.sharing.close();
    cluster.close();
    assertThat(payload.refCnt()).isOne();
  }

  @Test
  void deliversOnlyWhileItsOwnSourceHasAcceptedIt() {
    lender.receiveUpTo(15, EPOCH_ID);
    lender.receiveUpTo(30, EPOCH_ID);
    assertThat(borrower.nextOffset).isEqualTo(20);

    borrower.acceptRequest();
    lender.receiveUpTo(40, EPOCH_ID + 1);
    assertThat(borrower.nextOffset).isEqualTo(40);

    borrower.sharing.setSourceOpen(false);
    lender.receiveUpTo(50, EPOCH_ID + 1);
    assertThat(borrower.nextOffset).isEqualTo(40);
  }

  @Test
  void takesNoRecordOfAnotherHistory() {
    borrower.acceptRequest();

    lender.receiveUpTo(30, EPOCH_ID + 1);

    assertReadsFromSource();
  }

  @Test
  void readsFromItsSourceWhenItsWindowIsFull() {
    borrower.acceptRequest();
    borrower.window.recordDelivery(WINDOW_BYTES);

    lender.receiveUpTo(30, EPOCH_ID);

    assertReadsFromSource();
  }

  @Test
  void readsFromItsSourceWhenTheLenderIsSilent() {
    borrower.acceptRequest();

    cluster.takeRequests(1_001);

    assertReadsFromSource();
  }

  @Test
  void readsFromItsSourceWhenTheLenderMovesToItsOwnHost() {
    lender.sharing.startAttempt(Address.parse("127.0.0.1:7400"), true);
    cluster.takeRequests(0);

    assertReadsFromSource();
  }

  @Test
  void hasItsSourceCheckItAgainWhileItIsBehind() {
    borrower.acceptRequest();

    for (int count = 1; count <= 2; count++) {
      lender.receiveUpTo(20 + count, EPOCH_ID);
      cluster.takeRequests(1_000);
    }

    assertThat(borrower.sharing.isBorrowing()).isTrue();
    assertThat(borrower.requestCount).isOne();
  }

  @Test
  void sharesNothingWithACopyOfTheClusterAtOtherAddresses() {
    var sharedReads = new SharedReads();
    Reader original = startReader("original", sharedReads, 10);
    Reader ofCopy = startReader("copy", sharedReads, 20);
    Reader ofOriginal = startReader("original", sharedReads, 20);
    original.resubscribe();
    original.receiveUpTo(15, EPOCH_ID);

    assertThat(original.sharing.startSharing()).isFalse();
    assertThat(ofCopy.sharing.startSharing()).isFalse();
    assertThat(ofOriginal.sharing.startSharing()).isTrue();

    List.of(ofOriginal, ofCopy, original).forEach(reader -> reader.sharing.close());
  }

  /** The node at {@code host} has the same cluster id and UUID as at any other. */
  private Reader startReader(String host, SharedReads sharedReads, long endOffset) {
    cluster.setHandshake(1, new Handshake.Accepted(1, "payments", "uuid-1", 1));
    AsyncClient client = cluster.connectClient(ClientOptions.DEFAULTS, List.of(new Address(host, 1)), sharedReads);
    var ping = client.callAnyNode(new NodeRequest.Ping(), ScriptedCluster.TIMEOUT);
    cluster.takeRequests(0);
    assertThat(ping).isCompleted();
    assertThat(client.getContext().connections.identifyCluster()).isEqualTo("uuid-1");
    var reader = new Reader(client.getContext());
    reader.resubscribe();
    reader.receiveUpTo(endOffset, EPOCH_ID);
    return reader;
  }

  private void assertReadsFromSource() {
    assertThat(borrower.nextOffset).isEqualTo(20);
    assertThat(borrower.sharing.isBorrowing()).isFalse();
    assertThat(borrower.requestCount).isOne();
  }
}
