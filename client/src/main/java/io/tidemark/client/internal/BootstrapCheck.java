package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds the cluster that two bootstrap addresses agree on, so that one reused address does not decide it. A node that
 * is the only one to answer decides alone.
 */
final class BootstrapCheck {
  private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_ASKED_COUNT = 4;

  private final Network network;
  private final EventLoop loop;
  private final Deque<Address> unasked;
  private final List<Handshake.Accepted> answers = new ArrayList<>();
  private final List<Connection> connections = new ArrayList<>();
  private final CompletableFuture<Optional<Handshake.Accepted>> result = new CompletableFuture<>();
  private final Timer nextQuestion;

  /** {@code first} is the answer of a node that is not among {@code others}. */
  BootstrapCheck(Network network, EventLoop loop, Handshake.Accepted first, List<Address> others) {
    this.network = network;
    this.loop = loop;
    unasked = new ArrayDeque<>(others.subList(0, Math.min(others.size(), MAX_ASKED_COUNT)));
    nextQuestion = new Timer(loop, this::askNextNode);
    answers.add(first);
    askNextNode();
  }

  /** Completes with a node of the cluster, or empty if the nodes disagree. */
  CompletableFuture<Optional<Handshake.Accepted>> getResult() {
    return result;
  }

  void cancel() {
    finish(Optional.empty());
  }

  private void askNextNode() {
    Address address = unasked.poll();
    if (address == null) {
      finish(answers.size() == 1 ? Optional.of(answers.get(0)) : Optional.empty());
      return;
    }
    nextQuestion.reschedule(ANSWER_TIMEOUT_NANOS);
    connections.add(network.connect(address, loop, new ConnectionListener() {
      @Override
      public void onAccepted(Connection connection, Handshake.Accepted accepted) {
        recordAnswer(accepted);
        connection.close();
      }

      @Override
      public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
        connection.close();
      }

      @Override
      public void onClosed(Connection connection, String reason) {
        if (!result.isDone()) {
          askNextNode();
        }
      }
    }));
  }

  private void recordAnswer(Handshake.Accepted accepted) {
    answers.stream().filter(earlier -> ClusterPin.mayShareCluster(earlier, accepted)).findFirst()
        .ifPresentOrElse(earlier -> finish(Optional.of(earlier)), () -> answers.add(accepted));
  }

  private void finish(Optional<Handshake.Accepted> node) {
    nextQuestion.cancel();
    connections.forEach(Connection::close);
    result.complete(node);
  }
}
