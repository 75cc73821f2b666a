package io.tidemark.client.internal;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the log that has a name. A node that is cut off may know a deleted log by that name, so an unconfirmed answer
 * is compared with those of other nodes: a confirmed one wins, and otherwise the one from the newest catalog.
 */
final class LogResolution {
  private static final int MAX_COMPARED_COUNT = 12;
  /** Exceeds the time that a node waits for the metadata log. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(1500);
  /** A node that has failed recently is asked too, but delays no lookup by much. */
  private static final Duration SUSPECTED_TIMEOUT = Duration.ofMillis(100);

  private final ClientContext context;
  private final NodeRequest.ResolveLog request;
  private final Duration timeout;
  private final CompletableFuture<Response.LogLocation> result = new CompletableFuture<>();
  private int pendingCount;
  private long newestVersion;
  /** Null if the newest catalog has no log of the name. */
  private Response.@Nullable LogLocation newestLocation;

  LogResolution(ClientContext context, String name, Duration timeout) {
    this.context = context;
    this.timeout = timeout;
    request = new NodeRequest.ResolveLog(name);
  }

  /**
   * With {@code requiresConfirmation}, the lookup fails if no node reaches the metadata log. Callable from any thread.
   */
  CompletableFuture<Response.LogLocation> start(boolean requiresConfirmation) {
    if (requiresConfirmation) {
      requestConfirmedLocation();
      return result;
    }
    AnyNodeCall call = AnyNodeCall.toContacts(context, request, timeout);
    call.getResult().thenApply(response -> Failures.castResponse(response, Response.LogLocation.class))
        .whenComplete((location, error) -> {
          if (error != null) {
            result.completeExceptionally(error);
          } else if (location.unconfirmedVersion() == 0) {
            result.complete(location);
          } else {
            newestVersion = Math.max(location.unconfirmedVersion(), call.getNewestUnconfirmedVersion());
            newestLocation = newestVersion == location.unconfirmedVersion() ? location : null;
            askOtherNodes(location);
          }
        });
    call.submit();
    return result;
  }

  private void askOtherNodes(Response.LogLocation location) {
    List<Address> addresses = Stream.concat(location.replicas().stream().map(context::getDialAddress),
        context.shuffleContacts().stream()).distinct().limit(MAX_COMPARED_COUNT).toList();
    pendingCount = addresses.size();
    for (Address address : addresses) {
      new SingleCall(context, address, request, List.of(),
          context.connections.isSuspected(address) ? SUSPECTED_TIMEOUT : ANSWER_TIMEOUT,
          (response, unused) -> handleAnswer(address, response)).submit();
    }
  }

  private void handleAnswer(Address address, Response response) {
    if (response instanceof Response.LogLocation location) {
      if (location.unconfirmedVersion() == 0) {
        if (result.complete(location)) {
          context.preferContact(address);
        }
      } else if (location.unconfirmedVersion() > newestVersion) {
        newestVersion = location.unconfirmedVersion();
        newestLocation = location;
      }
    } else if (response instanceof Failure failure) {
      if (failure.code() == ErrorCode.UNKNOWN_LOG) {
        result.completeExceptionally(TidemarkException.of(failure));
      } else if (!Failures.isDenial(failure) && failure.unconfirmedVersion() > newestVersion) {
        newestVersion = failure.unconfirmedVersion();
        newestLocation = null;
      }
    }
    if (--pendingCount > 0 || result.isDone()) {
      return;
    }
    if (newestLocation != null) {
      result.complete(newestLocation.withUnconfirmedVersion(0));
    } else {
      requestConfirmedLocation();
    }
  }

  private void requestConfirmedLocation() {
    AnyNodeCall.toContacts(context, new NodeRequest.ResolveLog(request.name(), true), timeout).submit()
        .thenApply(response -> Failures.castResponse(response, Response.LogLocation.class))
        .whenComplete((location, error) -> {
          if (error == null) {
            result.complete(location);
          } else {
            result.completeExceptionally(error);
          }
        });
  }
}
