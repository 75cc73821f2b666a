package io.tidemark.core.state;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The answers to the newest commands of a log, by token. It tells a new command from a repeated one for any sender that
 * has named an index before which its command cannot have been applied.
 */
public final class CommandDeduplicationTable {
  /** {@code index} is 0 if release 0.1.0 stored the answer. */
  public record Answer(long token, Response response, long index) {}

  /** A whole history. Its encoding is a disk format. */
  public record Image(List<Answer> answers, long forgottenIndex) {}

  private static final Codec<Answer> ANSWER_CODEC = Codec.of(Answer.class);
  private static final int ENTRY_HEAP_BYTES = 100;
  private static final int BLOCK_ANSWER_COUNT = 32;

  private final int capacity;
  /** The older answers, oldest first. Those of one log are much alike, so they compress well. */
  private final Deque<AnswerBlock> blocks = new ArrayDeque<>();
  private final List<Answer> newestAnswers = new ArrayList<>();
  /** How many answers of the first block are forgotten. */
  private int skippedCount;
  /** The index of the newest answer that was dropped. */
  private long forgottenIndex;
  private long newestBytes;

  public CommandDeduplicationTable(int capacity) {
    if (capacity < BLOCK_ANSWER_COUNT) {
      throw new IllegalArgumentException("capacity=" + capacity + " is below " + BLOCK_ANSWER_COUNT);
    }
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
    return findAnswer(token).isPresent();
  }

  /** Returns the answer to a command that must not be applied, because it has been or may have been. */
  public Optional<Response> findCachedResponse(long token, long firstIndex) {
    Optional<Supplier<Answer>> answer = findAnswer(token);
    if (answer.isPresent()) {
      return Optional.of(toConclusive(answer.get().get().response()));
    }
    return firstIndex > 0 && firstIndex <= forgottenIndex
        ? Optional.of(
            createExpiry("over " + getAnswerCount() + " other commands were committed since this one was first sent"))
        : Optional.empty();
  }

  /** Does nothing for the token 0, or for one that has an answer. */
  public void cacheResponse(long token, Response response, long index) {
    if (token != 0 && !containsToken(token)) {
      addAnswer(new Answer(token, response, index));
    }
  }

  /** Returns about the heap of the answers. */
  long getHeapBytes() {
    return newestBytes + blocks.stream().mapToLong(AnswerBlock::getHeapBytes).sum();
  }

  public Image createImage() {
    return new Image(Stream.concat(blocks.stream().flatMap(block -> block.decodeAnswers().stream()),
        newestAnswers.stream()).skip(skippedCount).toList(), forgottenIndex);
  }

  public void restoreImage(Image image) {
    blocks.clear();
    newestAnswers.clear();
    skippedCount = 0;
    newestBytes = 0;
    forgottenIndex = image.forgottenIndex();
    image.answers().forEach(this::addAnswer);
  }

  private int getAnswerCount() {
    return blocks.size() * BLOCK_ANSWER_COUNT - skippedCount + newestAnswers.size();
  }

  /** The supplier decompresses the answer. */
  private Optional<Supplier<Answer>> findAnswer(long token) {
    for (Answer answer : newestAnswers) {
      if (answer.token() == token) {
        return Optional.of(() -> answer);
      }
    }
    int startPosition = skippedCount;
    for (AnswerBlock block : blocks) {
      int position = block.findToken(token, startPosition);
      if (position >= 0) {
        return Optional.of(() -> block.decodeAnswers().get(position));
      }
      startPosition = 0;
    }
    return Optional.empty();
  }

  private void addAnswer(Answer answer) {
    newestAnswers.add(answer);
    // An answer can repeat any text of its command.
    newestBytes += ENTRY_HEAP_BYTES + 2L * ANSWER_CODEC.encode(answer).length;
    if (newestAnswers.size() == BLOCK_ANSWER_COUNT) {
      blocks.add(new AnswerBlock(newestAnswers));
      newestAnswers.clear();
      newestBytes = 0;
    }
    if (getAnswerCount() > capacity) {
      forgetOldestAnswer();
    }
  }

  private void forgetOldestAnswer() {
    forgottenIndex = Math.max(forgottenIndex, blocks.getFirst().getIndex(skippedCount));
    if (++skippedCount == BLOCK_ANSWER_COUNT) {
      blocks.removeFirst();
      skippedCount = 0;
    }
  }
}
