package io.tidemark.server.security;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;

/** Puts the authenticated identity into the requests that name an actor for the decision records. */
final class Actors {
  private Actors() {}

  static Message replaceActor(Message message, String actor) {
    return switch (message) {
      case LogRequest.Control control ->
          new LogRequest.Control(control.logId(), control.token(), actor, control.command());
      case LogRequest.TrustDisk trust -> new LogRequest.TrustDisk(trust.logId(), actor, trust.reason());
      case NodeRequest.CreateLog create ->
          new NodeRequest.CreateLog(create.name(), create.settings(), create.token(), actor);
      case NodeRequest.DeleteLog delete -> new NodeRequest.DeleteLog(delete.logId(), actor);
      default -> message;
    };
  }
}
