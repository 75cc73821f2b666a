package io.tidemark.protocol.model;

/**
 * Says that a consumer reads every partition of a log. A partition on which it is not registered keeps its floor.
 *
 * @param epoch identifies the registration on partition 0
 */
public record ConsumerDeclaration(String name, long epoch, boolean evictable, String snapshotKind,
    RecordFilter filter) {}
