package io.tidemark.http.operations;

import io.tidemark.api.QuotaFormats;
import io.tidemark.http.routing.Arguments;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.model.Quota;
import java.util.List;

/** {@code tidemark quota}. */
public final class QuotaRoutes {
  private static final String APPEND_RATE = "append_bytes_per_second";
  private static final String READ_RATE = "read_bytes_per_second";
  private static final String CONNECTIONS = "connections";

  private QuotaRoutes() {}

  public static List<Route> listRoutes() {
    return List.of(Route.of("GET /api/v1/quotas", QuotaRoutes::listQuotas),
        Route.of("PATCH /api/v1/quotas/{user}", QuotaRoutes::updateQuota).withFields(APPEND_RATE, READ_RATE,
            CONNECTIONS),
        Route.of("DELETE /api/v1/quotas/{user}", QuotaRoutes::removeQuota));
  }

  private static void listQuotas(Call call) {
    call.sendArray(call.getClient().getAccess().listAccess().quotas(), QuotaFormats::convertQuota);
  }

  private static void updateQuota(Call call) {
    Arguments arguments = call.getArguments();
    call.sendObject(QuotaFormats.convertQuota(call.getClient().getAccess().updateQuota(arguments.requireName("user"),
        arguments.findValue(APPEND_RATE, QuotaFormats::parseRate),
        arguments.findValue(READ_RATE, QuotaFormats::parseRate),
        arguments.findValue(CONNECTIONS, QuotaFormats::parseCount))));
  }

  private static void removeQuota(Call call) {
    String user = call.getArguments().requireName("user");
    call.getClient().getAccess().removeQuota(user);
    call.sendObject(QuotaFormats.convertQuota(Quota.createUnlimited(user)));
  }
}
