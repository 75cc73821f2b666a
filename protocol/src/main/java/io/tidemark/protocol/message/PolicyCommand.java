package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.ArchiveEndMark;
import io.tidemark.protocol.model.KafkaReadSuspension;
import java.util.List;
import java.util.Map;

/** Changes a log's floor, settings or budget, or records an operator's decision. */
public sealed interface PolicyCommand extends Command.RetentionCommand {
  /** Cuts to the lower of {@code toOffset} and the safe limit. Answered with {@link Response.Trimmed}. */
  @WireTag(30)
  record Trim(long toOffset) implements PolicyCommand {}

  /** Changes the named settings. Answered with {@link Response.Settings}. */
  @WireTag(31)
  record UpdateSettings(Map<String, String> changes) implements PolicyCommand {}

  /** Refuses all later appends and commands, unless consumers are registered. Answered with {@link Response.Done}. */
  @WireTag(32)
  record MarkDeleted() implements PolicyCommand {}

  /** Records that a replica was made active without proof. Answered with {@link Response.Done}. */
  @WireTag(33)
  record RecordTrustedDisk(int nodeId, String reason) implements PolicyCommand {}

  /**
   * Ends the {@link KafkaReadSuspension} with {@code suspensionId}, and is refused if the log has another. Only release
   * 0.4.0 sends it. Answered with {@link Response.Done}.
   */
  @WireTag(148)
  record ResumeKafkaReads(long suspensionId) implements PolicyCommand {}

  /**
   * Keeps the decision of a deleted log in the metadata log. Needs format 2. Answered with {@link Response.Done}.
   *
   * @param logName from format 4 on, empty in a command that only carries {@code endMarks}
   * @param endMarks those that the deleted log could not store; they need format 4
   */
  @WireTag(40)
  record RecordLogDeletion(String logName, String actor, String reason,
      List<ArchiveEndMark> endMarks) implements PolicyCommand {}

  /**
   * Sets the log's byte budget, as the controller divided it. Answered with {@link Response.Settings}.
   *
   * @param budgetBytes from format 2 on, the part above {@code max-bytes} is available to uploads that free the log
   * @param fencingToken rises with every command of every controller; a log refuses one below the last it applied
   * @param canGrow whether the shared space has room, so that the log waits for more before it evicts or refuses
   */
  @WireTag(34)
  record SetBudget(long budgetBytes, long fencingToken, boolean canGrow) implements PolicyCommand {
    // Release 0.2.0 writes one more boolean, which a new component must skip.

    /** Creates the command of a sender that has no fencing token. */
    public SetBudget(long budgetBytes) {
      this(budgetBytes, 0, false);
    }
  }
}
