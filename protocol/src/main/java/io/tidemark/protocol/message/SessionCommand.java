package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;

/** Opens, closes or deletes a session. */
public sealed interface SessionCommand extends Command {
  /**
   * Answered with {@link SessionResponse.SessionOpened}.
   *
   * @param name empty for an anonymous session; otherwise the session that last had this name is fenced
   */
  @WireTag(1)
  record OpenSession(String name) implements SessionCommand {}

  /** Fences a session. Answered with {@link Response.Done}. */
  @WireTag(2)
  record CloseSession(long sessionId, long sessionToken) implements SessionCommand {}

  /**
   * Releases a session name with its numbers, and fences its holder. Needs format 3. Answered with
   * {@link Response.SessionDeleted}.
   *
   * @param sessionId the id that the name's session must have, or 0 for any
   */
  @WireTag(133)
  record DeleteSession(String name, String reason, long sessionId) implements SessionCommand {}
}
