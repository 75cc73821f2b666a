package io.tidemark.core.state;

import io.tidemark.core.state.CommandDeduplicationTable.Answer;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.Response;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** Consecutive answers of a {@link CommandDeduplicationTable}, with compressed responses. It exists only in memory. */
final class AnswerBlock {
  private record Responses(List<Response> responses) {}

  private static final Codec<Responses> CODEC = Codec.of(Responses.class);
  private static final int FIXED_HEAP_BYTES = 80;

  private final long[] tokens;
  private final long[] indexes;
  private final byte[] compressedResponses;

  AnswerBlock(List<Answer> answers) {
    tokens = answers.stream().mapToLong(Answer::token).toArray();
    indexes = answers.stream().mapToLong(Answer::index).toArray();
    byte[] encoded = CODEC.encode(new Responses(answers.stream().map(Answer::response).toList()));
    try (var input = new DeflaterInputStream(new ByteArrayInputStream(encoded))) {
      compressedResponses = input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the position of {@code token} from {@code startPosition} on, or -1. */
  int findToken(long token, int startPosition) {
    for (int position = startPosition; position < tokens.length; position++) {
      if (tokens[position] == token) {
        return position;
      }
    }
    return -1;
  }

  long getIndex(int position) {
    return indexes[position];
  }

  long getHeapBytes() {
    return FIXED_HEAP_BYTES + 2L * Long.BYTES * tokens.length + compressedResponses.length;
  }

  List<Answer> decodeAnswers() {
    try (var input = new InflaterInputStream(new ByteArrayInputStream(compressedResponses))) {
      List<Response> responses = CODEC.decode(input.readAllBytes()).responses();
      return IntStream.range(0, tokens.length)
          .mapToObj(position -> new Answer(tokens[position], responses.get(position), indexes[position])).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
