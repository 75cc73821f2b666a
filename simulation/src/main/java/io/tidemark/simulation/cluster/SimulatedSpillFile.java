package io.tidemark.simulation.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.server.proxy.SpillFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The disk of a proxy's cache. */
public final class SimulatedSpillFile implements SpillFile {
  /** How the operations behave. */
  public enum Condition {
    HEALTHY, FAILING, BLOCKED, CORRUPTING
  }

  private final NavigableMap<Long, byte[]> bytesByPosition = new TreeMap<>();
  private final List<CompletableFuture<Void>> blockedOperations = new ArrayList<>();
  private Condition condition = Condition.HEALTHY;
  private long writtenBytes;

  SimulatedSpillFile() {}

  /** Also fails the operations that were blocked. */
  public void setCondition(Condition newCondition) {
    condition = newCondition;
    blockedOperations.forEach(operation -> operation.completeExceptionally(new IOException("the disk was reset")));
    blockedOperations.clear();
  }

  /** Returns the total of all writes. */
  public long getWrittenBytes() {
    return writtenBytes;
  }

  public boolean isEmpty() {
    return bytesByPosition.isEmpty();
  }

  @Override
  public CompletableFuture<Void> writeBytes(long position, ByteBuf source) {
    return runOperation(() -> {
      bytesByPosition.put(position, ByteBufUtil.getBytes(source));
      writtenBytes += source.readableBytes();
    });
  }

  @Override
  public CompletableFuture<Void> readBytes(long position, ByteBuf target) {
    return runOperation(() -> {
      Map.Entry<Long, byte[]> written = Objects.requireNonNull(bytesByPosition.floorEntry(position));
      target.setBytes(0, written.getValue(), (int) (position - written.getKey()), target.readableBytes());
      if (condition == Condition.CORRUPTING) {
        target.setByte(0, ~target.getByte(0));
      }
    });
  }

  @Override
  public void clear() {
    bytesByPosition.clear();
  }

  private CompletableFuture<Void> runOperation(Runnable operation) {
    var result = new CompletableFuture<Void>();
    switch (condition) {
      case FAILING -> result.completeExceptionally(new IOException("No space left on device"));
      case BLOCKED -> blockedOperations.add(result);
      default -> {
        operation.run();
        result.complete(null);
      }
    }
    return result;
  }
}
