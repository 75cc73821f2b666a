package io.tidemark.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
  private final List<String> warnings = new ArrayList<>();

  @Test
  void appliesDefaultsToEmptyObject() {
    Workload workload = parse("{}");

    assertThat(workload.getMeasuredSeconds()).isEqualTo(20);
    assertThat(workload.producers()).isEqualTo(new Workload.Population(60, 1));
    assertThat(workload.rateSteps()).containsExactly(new Workload.RateStep(0, 15_000));
    assertThat(workload.recordSizes()).containsExactly(new Workload.RecordSize(1000, 1));
    assertThat(workload.readerGroups()).singleElement().extracting(Workload.ReaderGroup::count).isEqualTo(3);
  }

  @Test
  void acceptsByteOrderMarkCarriageReturnsAndUppercaseValues() {
    assertThat(parse("\uFEFF{\r\n\"payload\": \" JSON \", \"rate\": 5, \"record_bytes\": 64.0}\r\n"))
        .isEqualTo(parse("{\"payload\": \"json\", \"rate\": [{\"at_s\": 0, \"records_per_s\": 5}],"
            + "\"record_bytes\": [{\"size\": 64}]}"));
  }

  @Test
  void warnsAboutEachIgnoredField() {
    parse("""
        {"cold_cache": true, "logs": {"Count": 2},
         "faults": [{"kind": "kill", "direction": "inbound", "at_s": 99}]}""");

    assertThat(String.join("\n", warnings)).contains("cold_cache", "logs.Count", "faults[0].direction", "at_s=99");
  }

  @ParameterizedTest
  @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
      ``                                              | the file is empty
      []                                              | must be a JSON object, but is an array
      {"rate": 1,}                                    | invalid JSON at line 1
      {"rate": 1, "rate": 2}                          | Duplicate
      {"duration_s": "30"}                            | duration_s must be a number
      {"duration_s": 5, "warmup_s": 5}                | warmup_s must be less than duration_s=5.0
      {"rate": -1}                                    | rate must be a number in [0, 100000000], but is -1
      {"rate": [{"at_s": 0}]}                         | rate[0].records_per_s is required
      {"producers": {"count": 1.5}}                   | producers.count must be an integer
      {"producers": 4}                                | producers must be a JSON object
      {"record_bytes": 8}                             | record_bytes must be an integer in [32,
      {"record_bytes": [{"size": 99, "weight": 0}]}   | at least one must be positive
      {"readers": [{"count": 1, "from": "start"}]}    | readers[0].from must be one of [latest, earliest]
      {"readers": [{"count": 1, "evictable": true}]}  | readers[0].checkpoint_interval_ms must be positive
      {"faults": [{"kind": "reboot"}]}                | faults[0].kind must be one of [kill,
      {"faults": [{"kind": "kill", "every_s": 5}]}    | faults[0].for_s must be less than every_s=5.0
      """)
  void namesTheInvalidValue(String content, String expectedMessage) {
    assertThatIllegalArgumentException().isThrownBy(() -> parse(content)).withMessageContaining(expectedMessage);
  }

  @Test
  void parsesEveryShippedWorkloadWithoutWarnings() throws IOException {
    try (Stream<Path> files = Files.list(Path.of(System.getProperty("tidemark.home"), "workloads"))) {
      assertThat(files).isNotEmpty().allSatisfy(file -> parse(Files.readString(file)));
    }
    assertThat(warnings).isEmpty();
  }

  private Workload parse(String content) {
    return WorkloadParser.parse(content.getBytes(StandardCharsets.UTF_8), warnings::add);
  }
}
