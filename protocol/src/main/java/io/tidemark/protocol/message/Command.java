package io.tidemark.protocol.message;

/** A change to a log's replicated state. Commands are stored in the log, so their encoding is a disk format. */
public sealed interface Command permits SessionCommand, Command.RetentionCommand {
  /** Changes consumers, snapshots, settings or the floor. */
  sealed interface RetentionCommand extends Command permits ConsumerCommand, SnapshotCommand, PolicyCommand {}
}
