package io.tidemark.client;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.ShardNames;

/** Validates arguments that several operations take. */
final class Arguments {
  private Arguments() {}

  /** Negative offsets have special meanings on the wire, so they must never arrive there by accident. */
  static long requireOffset(long offset) {
    if (offset < 0) {
      throw new IllegalArgumentException("offset=" + offset + " must be at least 0");
    }
    return offset;
  }

  static String requireConsumerName(String name) {
    return ShardNames.requireValidName("consumer name", name);
  }

  static String requireSnapshotKind(String kind) {
    return Names.requireValidName("snapshot kind", kind);
  }
}
