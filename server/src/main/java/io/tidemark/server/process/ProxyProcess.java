package io.tidemark.server.process;

import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.proxy.ReadProxy;
import io.tidemark.server.security.NodeTls;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.io.IOException;

/** A running read proxy with its threads. It keeps nothing durable, so it needs no orderly shutdown. */
public final class ProxyProcess implements AutoCloseable {
  private final ReadProxy proxy;
  private final Network network;

  private ProxyProcess(ReadProxy proxy, Network network) {
    this.proxy = proxy;
    this.network = network;
  }

  /** Returns once the proxy listens. */
  public static ProxyProcess start(ProxyConfig config) throws IOException {
    Credentials credentials = NodeTls.loadCredentials(config);
    Network network = NettyNetwork.create("proxy", config.eventLoopCount()).withCredentials(credentials);
    try {
      return new ProxyProcess(
          ReadProxy.start(config, network, NodeProcess.readResourceLimits(), NodeProcess.createRandom()), network);
    } catch (IOException | RuntimeException e) {
      network.close();
      throw e;
    }
  }

  public ReadProxy getProxy() {
    return proxy;
  }

  /** Returns the network, whose connections carry the proxy's own identity. */
  public Network getNetwork() {
    return network;
  }

  /** Releases the cache and the port. Call it once. */
  @Override
  public void close() {
    proxy.stop().join();
    network.close();
  }
}
