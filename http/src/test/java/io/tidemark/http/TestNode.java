package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.process.NodeProcess;
import io.tidemark.server.process.ProxyProcess;
import io.tidemark.server.runtime.NodeResources;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The only node of a cluster and its HTTP listener, in this process. */
final class TestNode implements AutoCloseable {
  private final NodeConfig config;
  private final NodeProcess process;
  private final HttpListener listener;

  /** {@code formatted} is false for a node that has lost its data, and so waits for peers that it does not have. */
  TestNode(Path directory, Map<String, String> extraSettings, boolean formatted) throws IOException {
    Map<String, String> settings = new HashMap<>(Map.of("cluster-id", "test", "node-id", "1", "data-directory",
        directory.resolve("data").toString(), "witness-directory", directory.resolve("witness").toString(),
        "disk-capacity", "8GiB", "event-loops", "2"));
    try (var first = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var second = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      settings.put("nodes", "1@a@127.0.0.1:" + first.getLocalPort());
      settings.put("http-address", "127.0.0.1:" + second.getLocalPort());
    }
    settings.putAll(extraSettings);
    config = NodeConfig.parse(settings);
    if (formatted) {
      NodeProcess.format(config);
    }
    process = NodeProcess.start(config);
    listener = HttpListener.start(config, process.getNode()).orElseThrow();
  }

  NodeConfig getConfig() {
    return config;
  }

  NodeResources getResources() {
    return process.getNode().getResources();
  }

  HttpListener getListener() {
    return listener;
  }

  Address getHttpAddress() {
    return config.getOwnNode().httpAddress().orElseThrow();
  }

  ApiClient createApiClient() {
    return new ApiClient(HttpClient.newHttpClient(), "http://" + getHttpAddress(), "");
  }

  TidemarkClient connectNativeClient() {
    return TidemarkClient.connect(config.listenAddress().toString());
  }

  /** Returns the configuration of a read proxy of this node, on free ports. */
  ProxyConfig createProxyConfig(Map<String, String> extraSettings) throws IOException {
    Map<String, String> settings = new HashMap<>(extraSettings);
    try (var nativeSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var httpSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      settings.putAll(Map.of("cluster-id", "test", "bootstrap", config.listenAddress().toString(), "rack", "a",
          "address", "127.0.0.1:" + nativeSocket.getLocalPort(), "http-address",
          "127.0.0.1:" + httpSocket.getLocalPort(), "tail-cache-bytes", "1MiB"));
    }
    return ProxyConfig.parse(settings);
  }

  /** Starts a read proxy, and returns once the node lists it. */
  ProxyProcess startProxy(ProxyConfig proxyConfig) throws IOException {
    Address address = proxyConfig.address();
    ProxyProcess proxy = ProxyProcess.start(proxyConfig);
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (process.getNode().listProxies().stream().noneMatch(listed -> listed.address().equals(address))) {
      assertThat(deadlineNanos - System.nanoTime()).as("the time left for the announcement").isPositive();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
    return proxy;
  }

  /** Returns a connection that has sent {@code request}, whose lines end in line feeds. */
  Socket sendRaw(String request) throws IOException {
    var socket = new Socket(getHttpAddress().host(), getHttpAddress().port());
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(request.replace("\n", "\r\n").getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  /** Returns everything that the node sends until it closes the connection. */
  String exchangeRaw(String request) throws IOException {
    try (Socket socket = sendRaw(request)) {
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Override
  public void close() {
    listener.close();
    process.close();
  }
}
