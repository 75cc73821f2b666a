package io.tidemark.client;

/** Observes the transfer of a snapshot, on the thread that started it. */
@FunctionalInterface
public interface ProgressListener {
  /** A listener that does nothing. */
  ProgressListener NONE = (unusedTransferredBytes, unusedTotalBytes) -> {};

  /** Reports progress. {@code transferredBytes} starts over if the transfer does. */
  void onProgress(long transferredBytes, long totalBytes);
}
