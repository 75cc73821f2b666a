package io.tidemark.http;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.http.exchange.HttpServer;
import io.tidemark.http.operations.MemoryBudget;
import io.tidemark.http.operations.ReadRoute;
import io.tidemark.http.operations.RecordMemory;
import io.tidemark.http.routing.Authenticator;
import io.tidemark.http.routing.OriginGuard;
import io.tidemark.http.routing.Route;
import io.tidemark.http.routing.Router;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.process.ProxyProcess;
import io.tidemark.server.proxy.ReadProxy;
import io.tidemark.server.quota.UserUsage;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.security.ProxySecurity;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A read proxy's {@code http-address}, which serves only the route that reads records. */
public final class ProxyHttpListener implements AutoCloseable {
  private final HttpServer server;

  private ProxyHttpListener(ProxyConfig config, ProxyProcess process, Address address) {
    ProxySecurity security = process.getProxy().getSecurity();
    // Such a client has the proxy's rights, and finds this proxy as any other client on the host does.
    ClientOptions options = ClientOptions.builder().network(process.getNetwork()).clusterId(config.clusterId())
        .rack(config.rack()).requestTimeout(HttpListener.OPERATION_TIMEOUT).readWindowBytes(ReadRoute.WINDOW_BYTES)
        .build();
    var router = new Router(List.of(createReadRoute(process.getProxy())),
        new OriginGuard(address.host(), security.getTls().isPresent()),
        new Authenticator(security, _ -> TidemarkClient.connect(config.bootstrap(), options)));
    server = new HttpServer(new HttpServer.Options(new Address(config.listenAddress().host(), address.port()),
        HttpListener.MAX_CONNECTION_COUNT, HttpListener.IDLE_TIMEOUT,
        channel -> Authenticator.prepareChannel(security, channel)), router::handleExchange);
  }

  /** Starts to listen, unless the proxy has no {@code http-address}. */
  public static Optional<ProxyHttpListener> start(ProxyConfig config, ProxyProcess process) throws IOException {
    Optional<ProxyHttpListener> listener =
        config.httpAddress().map(address -> new ProxyHttpListener(config, process, address));
    if (listener.isPresent()) {
      listener.get().server.listen();
    }
    return listener;
  }

  @Override
  public void close() {
    server.close();
  }

  /** Returns the nodes' route, behind a check of the caller's own right for as long as it reads. */
  private static Route createReadRoute(ReadProxy proxy) {
    NodeResources resources = proxy.getResources();
    Route route =
        new ReadRoute(new MemoryBudget(resources.getHttpRequestBytes(), proxy.getSecurity().getQuotas()),
            new RecordMemory(resources),
            identity -> proxy.getSecurity().getQuotas().findUsage(identity).map(UserUsage::getReads)).getRoute();
    return route.withHandler(call -> {
      try (ProxySecurity.ReaderRights rights = proxy.getSecurity().openRights(call.getIdentity())) {
        Optional<Failure> denial = rights.authorizeRead(call.getLogName(), call.getExchange()::closeConnection).join();
        if (denial.isPresent()) {
          throw TidemarkException.of(denial.get());
        }
        route.handler().handleCall(call);
      }
    });
  }
}
