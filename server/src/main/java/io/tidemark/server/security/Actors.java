package io.tidemark.server.security;

import io.tidemark.protocol.message.Message;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/**
 * Puts the authenticated identity into a request's component {@code actor}. The component is found by its name, so no
 * request type can be overlooked and keep the actor that a client claims.
 */
public final class Actors {
  private static final ClassValue<Integer> ACTOR_INDEXES = new ClassValue<>() {
    @Override
    protected Integer computeValue(Class<?> type) {
      return Arrays.stream(type.getRecordComponents()).map(RecordComponent::getName).toList().indexOf("actor");
    }
  };

  private Actors() {}

  /** An actor is a user name, which has no space, and possibly a token's id after it. */
  public static String getUserName(String actor) {
    return actor.split(" ", 2)[0];
  }

  static Message replaceActor(Message message, String actor) {
    int actorIndex = ACTOR_INDEXES.get(message.getClass());
    if (actorIndex < 0) {
      return message;
    }
    RecordComponent[] components = message.getClass().getRecordComponents();
    Class<?>[] types = Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    Object[] values = new Object[components.length];
    try {
      for (int index = 0; index < values.length; index++) {
        values[index] = index == actorIndex ? actor : components[index].getAccessor().invoke(message);
      }
      return message.getClass().getConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot replace the actor of a " + message.getClass().getSimpleName(), e);
    }
  }
}
