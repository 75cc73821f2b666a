package io.tidemark.core.replica;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/**
 * The answers to the newest commands of a log, by token. It tells a new command from a repeated one for any sender that
 * has named an index before which its command cannot have been applied.
 */
public final class CommandHistory {
  /** {@code index} is 0 if release 0.1.0 stored the answer. */
  public record Answer(long token, Response response, long index) {}

  /** A whole history. Its encoding is a disk format. */
  public record Image(List<Answer> answers, long forgottenIndex) {}

  private final int capacity;
  private final LinkedHashMap<Long, Answer> answersByToken = new LinkedHashMap<>();
  /** The index of the newest answer that was dropped. */
  private long forgottenIndex;

  public CommandHistory(int capacity) {
    this.capacity = capacity;
  }

  /** Returns {@code response} as the answer to a command that has been committed. */
  public static Response toConclusive(Response response) {
    return response instanceof Failure failure && !failure.code().isRetriable() ? failure.toConclusive() : response;
  }

  /** Returns the answer to a command that is too old to be applied. */
  public static Failure createExpiry(String reason) {
    return Failure.of(ErrorCode.OUTCOME_UNKNOWN, reason + "; check whether it took effect before repeating it")
        .toConclusive();
  }

  public boolean containsToken(long token) {
    return answersByToken.containsKey(token);
  }

  /** Returns the answer to a command that must not be applied, because it has been or may have been. */
  public Optional<Response> findAnswer(long token, long firstIndex) {
    Answer answer = answersByToken.get(token);
    if (answer != null) {
      return Optional.of(toConclusive(answer.response()));
    }
    return firstIndex > 0 && firstIndex <= forgottenIndex
        ? Optional.of(createExpiry("over " + capacity + " other commands were committed since this one was first sent"))
        : Optional.empty();
  }

  /** Does nothing for the token 0, or for one that has an answer. */
  public void addAnswer(long token, Response response, long index) {
    if (token != 0 && answersByToken.putIfAbsent(token, new Answer(token, response, index)) == null
        && answersByToken.size() > capacity) {
      forgottenIndex = Math.max(forgottenIndex, answersByToken.pollFirstEntry().getValue().index());
    }
  }

  public Image createImage() {
    return new Image(List.copyOf(answersByToken.values()), forgottenIndex);
  }

  public void restoreImage(Image image) {
    answersByToken.clear();
    image.answers().forEach(answer -> answersByToken.put(answer.token(), answer));
    forgottenIndex = image.forgottenIndex();
  }
}
