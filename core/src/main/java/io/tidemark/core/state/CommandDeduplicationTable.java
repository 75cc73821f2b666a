package io.tidemark.core.state;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/**
 * The answers to the newest commands of a log, by token. It tells a new command from a repeated one for any sender that
 * has named an index before which its command cannot have been applied.
 */
public final class CommandDeduplicationTable {
  /** {@code index} is 0 if release 0.1.0 stored the answer. */
  public record Answer(long token, Response response, long index) {}

  /** A whole history. Its encoding is a disk format. */
  public record Image(List<Answer> answers, long forgottenIndex) {}

  private static final Codec<Response> RESPONSE_CODEC = Codec.of(Response.class);
  private static final int ENTRY_HEAP_BYTES = 100;

  private final int capacity;
  private final LinkedHashMap<Long, Answer> responsesByToken = new LinkedHashMap<>();
  /** The index of the newest answer that was dropped. */
  private long forgottenIndex;
  private long heapBytes;

  public CommandDeduplicationTable(int capacity) {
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
    return responsesByToken.containsKey(token);
  }

  /** Returns the answer to a command that must not be applied, because it has been or may have been. */
  public Optional<Response> findCachedResponse(long token, long firstIndex) {
    Answer answer = responsesByToken.get(token);
    if (answer != null) {
      return Optional.of(toConclusive(answer.response()));
    }
    return firstIndex > 0 && firstIndex <= forgottenIndex
        ? Optional.of(
            createExpiry("over " + getAnswerCount() + " other commands were committed since this one was first sent"))
        : Optional.empty();
  }

  /** Does nothing for the token 0, or for one that has an answer. */
  public void cacheResponse(long token, Response response, long index) {
    if (token != 0 && responsesByToken.putIfAbsent(token, new Answer(token, response, index)) == null) {
      heapBytes += estimateBytes(response);
      forgetAnswers(capacity);
    }
  }

  /** Returns about the heap of the answers. */
  long getHeapBytes() {
    return heapBytes;
  }

  int getAnswerCount() {
    return responsesByToken.size();
  }

  /** Keeps only the newest {@code maxCount} answers. */
  void forgetAnswers(int maxCount) {
    while (responsesByToken.size() > maxCount) {
      Answer oldest = responsesByToken.pollFirstEntry().getValue();
      forgottenIndex = Math.max(forgottenIndex, oldest.index());
      heapBytes -= estimateBytes(oldest.response());
    }
  }

  public Image createImage() {
    return new Image(List.copyOf(responsesByToken.values()), forgottenIndex);
  }

  public void restoreImage(Image image) {
    responsesByToken.clear();
    image.answers().forEach(answer -> responsesByToken.put(answer.token(), answer));
    forgottenIndex = image.forgottenIndex();
    heapBytes = responsesByToken.values().stream().mapToLong(answer -> estimateBytes(answer.response())).sum();
  }

  /** An answer can repeat any text of its command. */
  private static long estimateBytes(Response response) {
    return ENTRY_HEAP_BYTES + 2L * RESPONSE_CODEC.encode(response).length;
  }
}
