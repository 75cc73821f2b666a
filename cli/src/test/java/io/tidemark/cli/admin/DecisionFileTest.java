package io.tidemark.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.JsonObject;
import io.tidemark.cli.command.Output;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.DecisionChain;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.3.0 wrote the export and the size in this class. Never change them. */
class DecisionFileTest {
  private static final String RELEASED_EXPORT = """
      {"decision_id":1,"type":"floor_advance","time_millis":1001,"actor":"operator","subject":"orders",\
      "reason":"audit","previous_floor_offset":0,"floor_offset":10,"freed_bytes":100,"checkpoints":{"indexer":30},\
      "snapshots":[{"snapshot_id":7,"form":"stored","kind":"ledger","offset":30,"size_bytes":5,"sha256":"ab",\
      "uri":"","time_millis":1,"actor":"builder"}],"replicas_left_behind":[4],"previous_hash":"",\
      "hash":"be244478e85e1c604c2a5ba932a4f42d0f779faf6563c580fb7c4a2785d277e9"}
      """;
  private static final int RELEASED_ENCODED_BYTES = 251;

  @TempDir
  private Path directory;

  @Test
  void verifiesAndReproducesAReleasedExport() throws IOException {
    List<Decision> decisions = readReleasedExport();
    var export = new ByteArrayOutputStream();
    var output = new Output(export, System.err, true);
    output.printJson(JsonObject.fromRecord(decisions.getFirst()));
    output.flush();

    assertThat(DecisionChain.findDefect(decisions)).isEmpty();
    assertThat(export.toString(UTF_8)).isEqualTo(RELEASED_EXPORT);
  }

  /** Replicas of all releases must count the same bytes, since those determine the entry at which pages expire. */
  @Test
  void encodesADecisionInItsReleasedSize() throws IOException {
    assertThat(Codec.of(Decision.class).encode(readReleasedExport().getFirst())).hasSize(RELEASED_ENCODED_BYTES);
  }

  private List<Decision> readReleasedExport() throws IOException {
    return DecisionFile.readDecisions(Files.writeString(directory.resolve("decisions.jsonl"), RELEASED_EXPORT));
  }
}
