package io.tidemark.simulation.workload;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.cluster.SimulatedProxy;
import io.tidemark.simulation.runtime.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Producers, readers, consumers and an operator on one log. */
public final class Workload {
  private final WorkloadContext context;
  private @Nullable QuotaOperator quotaOperator;
  private boolean stopped;

  /** Starts the users, on two new clients and on those that the cluster has. */
  public Workload(SimulatedCluster cluster, Response.LogLocation log, WorkloadParameters parameters,
      SeededRandom random) {
    for (int count = 0; count < 2; count++) {
      cluster.createClient(ClientOptions.builder().rack(random.drawElement(List.of("", "rack-1")))
          .requestTimeout(Duration.ofNanos(random.drawNanos(200, 10_000)))
          .appendTimeout(Duration.ofNanos(random.drawNanos(200, 10_000)))
          .batchBytes(random.drawElement(List.of(1, 2048, 512 << 10))).batchesInFlight(random.nextInt(1, 9))
          .readWindowBytes(random.drawElement(List.of(1024, 16 << 10, 8 << 20))));
    }
    context = new WorkloadContext(cluster, log, parameters, random, () -> stopped,
        random.drawChance(0.25) ? random.drawNanos(700, 4000) : 0);
    List<Actor> actors = new ArrayList<>(List.of(new Operator(context)));
    IntStream.range(0, parameters.producerCount()).forEach(_ -> actors.add(new Producer(context)));
    IntStream.range(0, parameters.readerCount()).forEach(_ -> actors.add(new Reader(context)));
    IntStream.range(0, parameters.consumerCount()).forEach(index -> actors.add(new Projection(context, index)));
    if (parameters.createsLogs()) {
      actors.add(new LogAdministrator(context));
    }
    if (cluster.getNodes().size() > log.replicas().size()) {
      actors.add(new Mover(context));
    }
    actors.forEach(actor -> actor.scheduleStep(actor::start));
  }

  /** Starts an operator who adds, drains and decommissions nodes. */
  public void startNodeOperator() {
    Actor operator = new NodeOperator(context);
    operator.scheduleStep(operator::start);
  }

  /** Starts read proxies in the rack of some clients, each with its faults and with readers that name it. */
  public void startProxies() {
    for (int count = context.random().nextInt(1, 4); count > 0; count--) {
      SimulatedProxy proxy =
          context.cluster().addProxy("rack-1", context.random().drawElement(List.of("4KiB", "64KiB", "96MiB")));
      List.of(new ProxyOperator(context, proxy), new Reader(context), new Reader(context))
          .forEach(actor -> actor.scheduleStep(actor::start));
    }
  }

  /** Starts readers in one process that take records from each other. */
  public void startSharingReaders() {
    Actor readers = new SharingReaders(context);
    readers.scheduleStep(readers::start);
  }

  /** Starts a user whose commands carry current and stale position tokens. */
  public void startPositionTokenUser() {
    Actor user = new PositionTokenUser(context);
    user.scheduleStep(user::start);
  }

  /** Adds a partitioned log. The cluster needs format 3. */
  public void startPartitionOperator() {
    Actor operator = new PartitionOperator(context);
    operator.scheduleStep(operator::start);
  }

  /** Starts producers whose conditional appends race, and a reader of some of their keys. */
  public void startConditionalProducers() {
    for (int count = 0; count < 3; count++) {
      Actor producer = new ConditionalProducer(context);
      producer.scheduleStep(producer::start);
    }
    Actor reader = new FilteredReader(context);
    reader.scheduleStep(reader::start);
  }

  /** Starts the instances of a sharded consumer. */
  public void startShardInstances() {
    var progress = new ShardInstance.Progress();
    for (int count = 0; count < 3; count++) {
      Actor instance = new ShardInstance(context, progress);
      instance.scheduleStep(instance::start);
    }
  }

  /** Starts an operator who changes the quota of {@code user}, and removes it at the end. Needs format 3. */
  public void startQuotaOperator(String user) {
    quotaOperator = new QuotaOperator(context, user);
    quotaOperator.scheduleStep(quotaOperator::start);
  }

  /** Makes some of the users' commands arrive a second time, up to seconds later. */
  public void startLateSender(SeededRandom random) {
    context.cluster().getNetwork().addObserver(new LateSender(context.cluster(), random, () -> stopped)::recordFrame);
  }

  /** Lets no user take another step. Requests that are under way continue. */
  public void stop() {
    stopped = true;
    if (quotaOperator != null) {
      quotaOperator.removeQuota();
    }
  }
}
