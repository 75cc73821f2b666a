package io.tidemark.core.session;

/**
 * The numbers of the things in a log's state that can expire. As the payload of an entry, whose encoding is a disk
 * format, it says how many of each the log keeps.
 *
 * @param refusalCount the refused conditions that sessions remember for retries
 */
public record StateCounts(int refusalCount, int replacedSessionCount, int producerCount, int anonymousSessionCount) {}
