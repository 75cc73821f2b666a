package io.tidemark.http.operations;

import io.tidemark.api.ClusterResults;
import io.tidemark.api.JsonObject;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Identity;
import java.util.List;

/** The cluster and its nodes. */
public final class ClusterRoutes {
  private ClusterRoutes() {}

  public static List<Route> listRoutes() {
    return List.of(Route.of("GET /api/v1/cluster", ClusterRoutes::describeCluster),
        Route.of("GET /api/v1/nodes", ClusterRoutes::listNodes),
        Route.of("GET /api/v1/proxies", ClusterRoutes::listProxies),
        Route.of("GET /api/v1/moves", ClusterRoutes::listMoves));
  }

  private static void listNodes(Call call) {
    Response.NodeList list = call.getClient().getClusterAdmin().listNodes();
    call.sendArray(list.nodes(), node -> ClusterResults.convertNode(node, list.controllerId()));
  }

  private static void listProxies(Call call) {
    call.sendArray(call.getClient().getClusterAdmin().listProxyStates(), ClusterResults::convertProxy);
  }

  private static void listMoves(Call call) {
    call.sendObject(ClusterResults.convertMoves(call.getClient().getClusterAdmin().listMoves()));
  }

  private static void describeCluster(Call call) {
    Response.ClusterDescription cluster = call.getAdmin().describeCluster();
    Identity identity = call.getIdentity();
    call.sendObject(new JsonObject().put("cluster_id", cluster.clusterId())
        .put("identity", identity.equals(Identity.UNRESTRICTED) ? null : identity.getActor()));
  }
}
