package io.tidemark.simulation.cluster;

import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.simulation.invariant.Coverage;
import io.tidemark.simulation.invariant.InvariantChecker;
import io.tidemark.simulation.invariant.InvariantViolation;
import io.tidemark.simulation.network.SimulatedNetwork;
import io.tidemark.simulation.runtime.Scheduler;
import io.tidemark.simulation.runtime.SeededRandom;
import io.tidemark.simulation.runtime.SimulatedClock;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import io.tidemark.simulation.runtime.SimulatedProcess;
import io.tidemark.simulation.runtime.Trace;
import io.tidemark.simulation.runtime.TraceLoggerProvider;
import io.tidemark.simulation.runtime.TrackingAllocator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * What the nodes and clients of one simulation share.
 *
 * @param taskRunner gets the host's name and each task, which it must run; a measurement can time it
 */
record World(ClusterBuilder parameters, Scheduler scheduler, Trace trace, SimulatedNetwork network,
    InvariantChecker checker, Coverage coverage, SimulatedObjectStore objectStore,
    BiConsumer<String, Runnable> taskRunner) {

  World(ClusterBuilder parameters, Scheduler scheduler, Trace trace, SimulatedNetwork network, InvariantChecker checker,
      Coverage coverage, SimulatedObjectStore objectStore) {
    this(parameters, scheduler, trace, network, checker, coverage, objectStore, (_, task) -> task.run());
  }
  /** Returns clocks with a random drift. The monotonic one may start just before it overflows. */
  SimulatedClock createClock() {
    SeededRandom random = scheduler.getRandom();
    long originNanos = random.drawChance(0.1) ? Long.MAX_VALUE - random.drawNanos(100, 5000) : random.nextLong();
    return new SimulatedClock(scheduler, originNanos,
        random.nextLong(-parameters.maxDriftPartsPerMillion, parameters.maxDriftPartsPerMillion + 1));
  }

  /** Runs a task of a process. An exception that escapes from it, or that it logs as an error, is a violation. */
  void runTask(String hostName, Runnable task) {
    List<Throwable> errors = new ArrayList<>();
    try {
      TraceLoggerProvider.runWithOutput(new TraceLoggerProvider.Output(trace, hostName, errors::add),
          () -> taskRunner.accept(hostName, task));
    } catch (RuntimeException e) {
      errors.add(e);
    }
    if (!errors.isEmpty()) {
      throw new InvariantViolation("NoUnexpectedError", "a task of " + hostName + " failed with " + errors.getFirst(),
          errors.getFirst());
    }
  }

  void checkNoBufferLeak(String hostName, SimulatedProcess process) {
    TrackingAllocator allocator = process.getAllocator();
    if (allocator.getLiveBufferCount() != 0) {
      throw new InvariantViolation("NoLeak", hostName + " has " + allocator.getLiveBufferCount()
          + " unreleased buffers after it stopped; -Dtidemark.simulation.allocationSites=true shows their origin",
          allocator.findAllocationSite().orElse(null));
    }
  }

  void checkNoFileLeak(String hostName, SimulatedFileSystem fileSystem) {
    if (fileSystem.getOpenHandleCount() != 0) {
      throw new InvariantViolation("NoLeak",
          hostName + " has " + fileSystem.getOpenHandleCount() + " open files after it stopped", null);
    }
  }

  static boolean isInjected(Throwable error) {
    return error instanceof IOException && String.valueOf(error.getMessage()).endsWith("simulated flush failure");
  }
}
