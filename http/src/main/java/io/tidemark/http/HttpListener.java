package io.tidemark.http;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.http.exchange.HttpServer;
import io.tidemark.http.metrics.HistoryRoute;
import io.tidemark.http.metrics.MonitoringRoutes;
import io.tidemark.http.operations.AppendRoute;
import io.tidemark.http.operations.ClusterRoutes;
import io.tidemark.http.operations.ConsumerRoutes;
import io.tidemark.http.operations.JoinRoute;
import io.tidemark.http.operations.LogRoutes;
import io.tidemark.http.operations.MemoryBudget;
import io.tidemark.http.operations.QuotaRoutes;
import io.tidemark.http.operations.ReadRoute;
import io.tidemark.http.operations.RecordMemory;
import io.tidemark.http.operations.RetentionRoutes;
import io.tidemark.http.operations.SessionRoutes;
import io.tidemark.http.operations.SnapshotRoutes;
import io.tidemark.http.routing.Authenticator;
import io.tidemark.http.routing.OriginGuard;
import io.tidemark.http.routing.Route;
import io.tidemark.http.routing.Router;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.Node;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.security.NodeSecurity;
import io.tidemark.transport.Network;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's {@code http-address}. Until its first request it costs one idle thread. */
public final class HttpListener implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpListener.class);
  /** Above the node's limit of unauthenticated connections, so that those cannot take every slot. */
  static final int MAX_CONNECTION_COUNT = 2048;
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(75);
  /** Below the timeouts of common HTTP clients and proxies, so that the caller learns the outcome. */
  static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);

  private final NodeConfig config;
  private final Node node;
  private final HttpServer server;
  private @Nullable Router router;

  private HttpListener(NodeConfig config, Node node, Address listenAddress) {
    this.config = config;
    this.node = node;
    server = new HttpServer(new HttpServer.Options(listenAddress, MAX_CONNECTION_COUNT, IDLE_TIMEOUT,
        channel -> Authenticator.prepareChannel(node.getSecurity(), channel)),
        exchange -> getRouter().handleExchange(exchange));
  }

  /** Starts to listen, unless the node has no {@code http-address}. */
  public static Optional<HttpListener> start(NodeConfig config, Node node) throws IOException {
    if (config.httpListenAddress().isEmpty()) {
      return Optional.empty();
    }
    var listener = new HttpListener(config, node, config.httpListenAddress().get());
    listener.server.listen();
    LOGGER.info("node {} serves its metrics, API and console at {}://{}/", config.nodeId(),
        node.getSecurity().getTls().isPresent() ? "https" : "http", config.getOwnNode().httpAddress().orElseThrow());
    return Optional.of(listener);
  }

  @Override
  public void close() {
    server.close();
  }

  /** Returns the routes that the OpenAPI description covers. */
  List<Route> listApiRoutes() {
    var memory = new MemoryBudget(node.getResources().getHttpRequestBytes(), node.getSecurity().getQuotas());
    var recordMemory = new RecordMemory(node.getResources());
    return Stream.of(new MonitoringRoutes(config, node).listRoutes(), ClusterRoutes.listRoutes(),
        LogRoutes.listRoutes(), ConsumerRoutes.listRoutes(),
        new SnapshotRoutes(memory).listRoutes(), RetentionRoutes.listRoutes(), SessionRoutes.listRoutes(),
        QuotaRoutes.listRoutes(),
        List.of(new AppendRoute(memory, recordMemory, () -> connectClient(node.getNetwork())).getRoute(),
            new ReadRoute(memory, recordMemory, _ -> Optional.empty()).getRoute(),
            new JoinRoute(memory, recordMemory).getRoute(),
            new HistoryRoute(node).getRoute(), StaticRoutes.getDescriptionRoute()))
        .flatMap(List::stream).toList();
  }

  private synchronized Router getRouter() {
    if (router == null) {
      NodeSecurity security = node.getSecurity();
      router = new Router(Stream.concat(listApiRoutes().stream(), StaticRoutes.listConsoleRoutes().stream()).toList(),
          new OriginGuard(config.getOwnNode().httpAddress().orElseThrow().host(), security.getTls().isPresent()),
          new Authenticator(security, identity -> connectClient(security.getNetwork(identity))));
    }
    return router;
  }

  private TidemarkClient connectClient(Network network) {
    return TidemarkClient.connect(List.of(config.getOwnNode().address()),
        ClientOptions.builder().network(network).rack(config.getOwnNode().rack()).useProxies(false)
            .actor("http").requestTimeout(OPERATION_TIMEOUT).appendTimeout(OPERATION_TIMEOUT)
            .readWindowBytes(ReadRoute.WINDOW_BYTES).build());
  }
}
