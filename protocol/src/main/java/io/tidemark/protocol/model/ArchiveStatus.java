package io.tidemark.protocol.model;

/**
 * The progress of a log's archive. Offsets are exclusive.
 *
 * @param localFloorOffset the offset below which reads are served from the archive
 * @param lagMillis the age of the oldest record that is not archived, or 0
 * @param problem why the last upload failed; empty once one has succeeded
 */
public record ArchiveStatus(String uri, long archivedOffset, long localFloorOffset, long lagBytes, long lagMillis,
    String problem) {}
