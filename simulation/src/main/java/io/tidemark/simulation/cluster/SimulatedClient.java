package io.tidemark.simulation.cluster;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SharedBlocks;
import io.tidemark.client.internal.SnapshotDownload;
import io.tidemark.client.internal.SnapshotUpload;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.invariant.CommittedLog;
import io.tidemark.simulation.network.ProcessNetwork;
import io.tidemark.simulation.network.SimulatedNetwork;
import io.tidemark.simulation.runtime.SimulatedEventLoop;
import io.tidemark.simulation.runtime.SimulatedProcess;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.Network;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A host that runs the production client. */
public final class SimulatedClient {
  private final World world;
  private final int hostId;
  private final SimulatedProcess process;
  private final ProcessNetwork network;
  private final Supplier<AsyncClient> clientFactory;
  private final AsyncClient asyncClient;

  SimulatedClient(World world, int hostId, List<Address> bootstrap, ClientOptions options) {
    this(world, hostId, bootstrap, options, "");
  }

  SimulatedClient(World world, int hostId, List<Address> bootstrap, ClientOptions options, String user) {
    this.world = world;
    this.hostId = hostId;
    String hostName = "client " + hostId;
    process = new SimulatedProcess(world.scheduler(), world.createClock(), task -> world.runTask(hostName, task));
    SimulatedEventLoop eventLoop = new SimulatedEventLoop(process, world.parameters().maxTaskDelayNanos);
    network = world.network().attachProcess(hostId, process, List.of(eventLoop));
    var sharedBlocks = new SharedBlocks();
    Network clientNetwork = user.isEmpty() ? network : new UserNetwork(network, user);
    clientFactory = () -> new AsyncClient(clientNetwork, eventLoop, bootstrap, options,
        world.scheduler().getRandom().createChild(), sharedBlocks);
    asyncClient = clientFactory.get();
  }

  /** Accepts connections on this host, so that a test can play the part of a server. */
  public void listen(Address address, ConnectionListener listener) throws IOException {
    world.network().assignAddress(hostId, address);
    network.listen(address, _ -> listener);
  }

  /** Creates a further client in this process, with its own connections. The caller closes it. */
  public AsyncClient createAsyncClient() {
    return clientFactory.get();
  }

  /** Returns the id that stands for this client in the {@link SimulatedNetwork}. */
  public int getHostId() {
    return hostId;
  }

  public AsyncClient getAsyncClient() {
    return asyncClient;
  }

  /** Opens a session whose records the invariants follow. {@code name} is empty for an anonymous one. */
  public CompletableFuture<CheckedSession> openSession(Response.LogLocation log, String name) {
    return asyncClient.openSession(log, name, getTimeout())
        .thenApply(session -> new CheckedSession(world, this, log.logId(), name, session));
  }

  public CompletableFuture<Response> commitCommand(Response.LogLocation log, Command command) {
    return asyncClient.commitCommand(log, command, getTimeout());
  }

  /** Sends a request once. A transfer or a trust without its term or deadline gets that of the node's replica. */
  public CompletableFuture<Response> sendRequest(SimulatedNode node, LogRequest request, Duration timeout) {
    if (request instanceof ReplicaRequest.TrustDisk trust && trust.deadlineNanos() == 0) {
      return sendRequest(node, new ReplicaRequest.DescribeReplica(trust.logId()), timeout)
          .thenCompose(response -> response instanceof StatusResponse.ReplicaReport report
              ? sendRequest(node, trust.withDeadline(report, timeout), timeout)
              : CompletableFuture.completedFuture(response));
    }
    return asyncClient.callNode(node.getInfo(),
        request instanceof ReplicaRequest.TransferLeadership transfer && transfer.term() == 0
            ? new ReplicaRequest.TransferLeadership(transfer.logId(), transfer.nodeId(),
                node.findStatus(transfer.logId()).orElseThrow().term(), transfer.balancing())
            : request,
        timeout);
  }

  public CompletableFuture<Response> queryLog(Response.LogLocation log, Query query) {
    return asyncClient.queryLog(log, query, getTimeout());
  }

  /** Returns the offsets and values that a subscription delivers until it completes. */
  public CompletableFuture<List<CommittedLog.StoredRecord>> readRecords(Response.LogLocation log,
      SubscriptionSpec spec) {
    RecordCollector collector = new RecordCollector();
    collector.subscription = asyncClient.subscribe(log, spec, collector);
    return collector.result;
  }

  public CompletableFuture<SnapshotInfo> uploadSnapshot(Response.LogLocation log, long offset, String kind,
      byte[] content) {
    return uploadSnapshot(log, new SnapshotCommand.BeginSnapshot(offset, kind, content.length), content);
  }

  public CompletableFuture<SnapshotInfo> uploadSnapshot(Response.LogLocation log, SnapshotCommand.BeginSnapshot command,
      byte[] content) {
    return new SnapshotUpload(asyncClient, log, command,
        (position, chunk) -> System.arraycopy(content, (int) position, chunk, 0, chunk.length),
        asyncClient.getEventLoop()).start();
  }

  /** Returns the content of a stored snapshot, verified against its SHA-256. */
  public CompletableFuture<byte[]> downloadSnapshot(Response.LogLocation log, SnapshotInfo snapshot) {
    byte[] content = new byte[Math.toIntExact(snapshot.sizeBytes())];
    return new SnapshotDownload(asyncClient, log, snapshot,
        (position, chunk) -> System.arraycopy(chunk, 0, content, (int) position, chunk.length),
        asyncClient.getEventLoop()).start().thenApply(_ -> content);
  }

  /** Handles the outcome of {@code future} in a task of its own, so that no future swallows what the handlers throw. */
  public <T> void handleOutcome(CompletableFuture<T> future, Consumer<T> onSuccess,
      Consumer<TidemarkException> onFailure) {
    future.whenComplete((result, error) -> asyncClient.getEventLoop().execute(() -> {
      Throwable cause = error instanceof CompletionException ? error.getCause() : error;
      switch (cause) {
        case null -> onSuccess.accept(result);
        case TidemarkException failure -> onFailure.accept(failure);
        default -> throw new CompletionException(cause);
      }
    }));
  }

  void checkNoLeak() {
    world.checkNoBufferLeak("client " + hostId, process);
  }

  private Duration getTimeout() {
    return asyncClient.getOptions().getRequestTimeout();
  }

  private static final class RecordCollector implements SubscriptionListener {
    private final CompletableFuture<List<CommittedLog.StoredRecord>> result = new CompletableFuture<>();
    private final List<CommittedLog.StoredRecord> records = new ArrayList<>();
    private @Nullable AsyncSubscription subscription;

    @Override
    public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
      CommittedLog.decodeRecords(batches).stream()
          .filter(record -> record.offset() >= fromOffset && record.offset() < toOffset).forEach(records::add);
      Objects.requireNonNull(subscription).returnCredit(batches.readableBytes());
    }

    @Override
    public void onCompleted() {
      result.complete(records);
    }

    @Override
    public void onFailure(TidemarkException exception) {
      result.completeExceptionally(exception);
    }
  }
}
