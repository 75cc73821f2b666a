package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a finished command printed. */
record CommandResult(int exitStatus, byte[] standardOutput, String standardError) {
  /** Asserts success, and returns the object on each line. */
  List<JsonNode> expectObjects() {
    expectSuccess();
    return parseLines();
  }

  /** Asserts success, and returns the only object. */
  JsonNode expectObject() {
    List<JsonNode> objects = expectObjects();
    assertThat(objects).hasSize(1);
    return objects.getFirst();
  }

  /** Asserts success, and returns the output as text. */
  String expectSuccess() {
    assertThat(exitStatus).as(this::toString).isZero();
    return getText();
  }

  /** Asserts exit status 1 with one of {@code expectedCodes} on the last line, and returns that line. */
  JsonNode expectError(String... expectedCodes) {
    assertThat(exitStatus).as(this::toString).isEqualTo(1);
    JsonNode error = parseLines().getLast();
    assertThat(error.path("error").asString()).as(this::toString).isIn((Object[]) expectedCodes);
    return error;
  }

  List<JsonNode> parseLines() {
    return getText().lines().map(JsonMapper.shared()::readTree).toList();
  }

  @Override
  public String toString() {
    return "exit status " + exitStatus + ", output: " + getText() + standardError;
  }

  private String getText() {
    return new String(standardOutput, StandardCharsets.UTF_8);
  }
}
