package io.tidemark.cli.admin;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.Decision;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Reads the output of {@code tidemark retention export}. */
final class DecisionFile {
  /** Strict, because text that the parser dropped or coerced would not be covered by the hash. */
  private static final JsonMapper MAPPER = JsonMapper.builder()
      .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
      .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
      .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
      .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
          DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
          DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
      .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
      .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
      .build();

  private DecisionFile() {}

  /** Returns at least one decision, or throws {@link CommandFailure}. */
  static List<Decision> readDecisions(Path file) throws IOException {
    List<Decision> decisions = new ArrayList<>();
    try (InputStream input = Files.newInputStream(file)) {
      MAPPER.readerFor(Decision.class).<Decision>readValues(input).readAll(decisions);
    } catch (JacksonException e) {
      throw new CommandFailure(ErrorCode.CORRUPT_DATA.name(), file + ": record " + (decisions.size() + 1)
          + " is not a decision record: " + Names.quote(String.valueOf(e.getOriginalMessage())));
    }
    if (decisions.isEmpty() || decisions.contains(null)) {
      throw new CommandFailure(ErrorCode.CORRUPT_DATA.name(), file + " is empty or holds a null record");
    }
    return decisions;
  }
}
