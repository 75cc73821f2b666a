package io.tidemark.server.proxy;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.model.ProxyInfo;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.transport.EventLoop;
import java.util.List;
import java.util.function.Supplier;

/**
 * What the followed logs of a proxy share. All of it is confined to the event loop of {@code client}.
 *
 * @param client sends the queries, and receives no records
 * @param streamClient receives the new records
 * @param getPeers returns the other proxies that follow any of the same logs, as of the latest announcement
 */
record ProxyContext(ProxyConfig config, AsyncClient client, AsyncClient streamClient, BlockCache cache,
    BacklogFetches backlogFetches, Supplier<List<ProxyInfo>> getPeers) {
  EventLoop getEventLoop() {
    return client.getEventLoop();
  }

  /** Returns how error messages name this process. */
  String getServerName() {
    return "the read proxy at " + config.address();
  }
}
