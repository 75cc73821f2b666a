package io.tidemark.server.replica;

import io.tidemark.server.repair.RepairService;
import io.tidemark.storage.io.StorageListener;
import io.tidemark.transport.EventLoop;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Brings the callbacks and problems of one opened store to its replica. */
final class StoreEvents implements Executor, StorageListener {
  private final LogReplica owner;
  private final EventLoop eventLoop;
  private Consumer<Throwable> onTaskFailure;
  private @Nullable RepairService repairService;

  StoreEvents(LogReplica owner, EventLoop eventLoop, Consumer<Throwable> onFatalError) {
    this.owner = owner;
    this.eventLoop = eventLoop;
    onTaskFailure = onFatalError;
  }

  /** Damage that is reported before this call is found again by the scrub. */
  void attachRun(ReplicaIncarnation run) {
    repairService = run.getRepairService();
    onTaskFailure = run::handleTaskFailure;
  }

  @Override
  public void execute(Runnable task) {
    eventLoop.execute(() -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        onTaskFailure.accept(e);
      }
    });
  }

  @Override
  public void onFailure(IOException cause) {
    owner.onStorageFailure(cause);
  }

  @Override
  public void onDamagedEntry(long index) {
    if (repairService != null) {
      repairService.addDamagedEntry(index);
    }
  }

  @Override
  public void onDamagedCheckpoint(long index) {
    if (repairService != null) {
      repairService.addDamagedCheckpoint(index);
    }
  }
}
