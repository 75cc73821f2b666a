package io.tidemark.kafka;

import io.tidemark.kafka.access.NativeChannel;
import io.tidemark.kafka.access.ProxyChannels;
import io.tidemark.kafka.data.ProxyFetchHandler;
import io.tidemark.kafka.wire.ApiKey;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.process.ProxyProcess;
import io.tidemark.server.proxy.ReadProxy;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * A read proxy's {@code kafka-address}. It answers the fetches that succeed. For any other request it closes the
 * connection, after which the client asks a node.
 */
public final class ProxyKafkaListener {
  private ProxyKafkaListener() {}

  /** Listens if the proxy has a {@code kafka-address}, until its network closes. */
  public static void start(ProxyConfig config, ProxyProcess process) throws IOException {
    if (config.kafkaAddress().isEmpty()) {
      return;
    }
    ReadProxy proxy = process.getProxy();
    var context = new ListenerContext(proxy.getSecurity(), proxy.getResources(), process.getNetwork().getAllocator(),
        (socket, identity, _) -> {
          NativeChannel channel = ProxyChannels.openChannel(proxy, socket, identity);
          return new FetchDispatcher(channel, new ProxyFetchHandler(channel, proxy.getResources(),
              () -> proxy.getSecurity().getQuotas().hasReadQuota(identity)));
        });
    process.getNetwork().listen(new Address(config.listenAddress().host(), config.kafkaAddress().get().port()),
        socket -> new KafkaConnection(context, socket));
  }

  private record FetchDispatcher(NativeChannel channel, ProxyFetchHandler fetch) implements Dispatcher {
    @Override
    public CompletableFuture<Reply> dispatchRequest(Request request) {
      if (request.getKey() == ApiKey.FETCH && !request.getKey().predatesRecordBatches(request.getVersion())) {
        return fetch.handleFetch(request);
      }
      channel.close();
      return CompletableFuture.completedFuture(Reply.NONE);
    }

    @Override
    public boolean allowsPipelining(Request request) {
      return false;
    }

    @Override
    public boolean isClosed() {
      return channel.isClosed();
    }

    @Override
    public void close(String reason) {
      fetch.close();
      channel.onSocketClosed(reason);
    }
  }
}
