package io.tidemark.simulation.cluster;

import io.tidemark.protocol.model.Address;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.proxy.ProxyHost;
import io.tidemark.server.proxy.ReadProxy;
import io.tidemark.server.runtime.ResourceLimits;
import io.tidemark.simulation.network.ProcessNetwork;
import io.tidemark.simulation.network.SimulatedNetwork;
import io.tidemark.simulation.runtime.SimulatedEventLoop;
import io.tidemark.simulation.runtime.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A host that runs the production read proxy. */
public final class SimulatedProxy {
  private static final int EVENT_LOOP_COUNT = 2;

  private final World world;
  private final int hostId;
  private final String hostName;
  private final ProxyConfig config;
  private final SimulatedSpillFile spillFile = new SimulatedSpillFile();
  private @Nullable Run run;

  private record Run(SimulatedProcess process, ProcessNetwork sockets, ReadProxy proxy) {}

  SimulatedProxy(World world, int hostId, ProxyConfig config) {
    this.world = world;
    this.hostId = hostId;
    this.config = config;
    hostName = "proxy " + hostId;
    world.network().assignAddress(hostId, config.listenAddress());
  }

  /** Returns the id that stands for this proxy in the {@link SimulatedNetwork}. */
  public int getHostId() {
    return hostId;
  }

  public Address getAddress() {
    return config.address();
  }

  public SimulatedSpillFile getSpillFile() {
    return spillFile;
  }

  /** Starts the process, or resumes it if it is paused. */
  public void start() {
    traceAction("is started or resumed");
    if (run != null) {
      run.process().resume();
      world.network().retransmit();
      return;
    }
    var process = new SimulatedProcess(world.scheduler(), world.createClock(), task -> world.runTask(hostName, task));
    ProcessNetwork sockets = world.network().attachProcess(hostId, process, IntStream.range(0, EVENT_LOOP_COUNT)
        .mapToObj(_ -> new SimulatedEventLoop(process, world.parameters().maxTaskDelayNanos)).toList());
    // Proxies share even the smallest load, so that every run with several of them covers their streams.
    var host = new ProxyHost(ResourceLimits.UNLIMITED, Long.MAX_VALUE, () -> false, spillFile, 0);
    try {
      run = new Run(process, sockets,
          ReadProxy.start(config, sockets, host, world.scheduler().getRandom().createChild()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void pause() {
    if (run != null) {
      traceAction("is paused");
      run.process().pause();
    }
  }

  /** Ends the process. After a power loss, the other ends of its connections are not told. */
  public void kill(boolean powerLoss) {
    if (run != null) {
      traceAction(powerLoss ? "loses power" : "is killed");
      run.process().terminate();
      world.network().detachProcess(hostId, powerLoss);
      run = null;
    }
  }

  void stop() {
    if (run != null) {
      run.process().resume();
      run.proxy().stop().thenRun(run.sockets()::close);
    }
  }

  void checkNoLeak() {
    if (run != null) {
      world.checkNoBufferLeak(hostName, run.process());
    }
  }

  private void traceAction(String action) {
    world.trace().writeLine(() -> "FAULT " + hostName + " " + action);
  }
}
