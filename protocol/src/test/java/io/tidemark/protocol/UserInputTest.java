package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.LogSettings;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The parsers of sizes, durations, names, addresses and log settings. */
class UserInputTest {
  @ParameterizedTest
  @CsvSource({"4096, 4096", "512MiB, 536870912", "' 1.5 kib ', 1536", "4TB, 4000000000000"})
  void parsesSizesInAnyLetterCase(String text, long expectedBytes) {
    assertThat(Units.parseSize(text)).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "MiB", "1e3", "5 parsecs", "9223372036854775808", "9999999TiB"})
  void namesAnInvalidSize(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Units.parseSize(text)).withMessageContaining("'" + text);
  }

  @Test
  void requiresAUnitInADuration() {
    assertThat(Units.parseDuration("1.5s")).isEqualTo(Duration.ofMillis(1_500));
    assertThatIllegalArgumentException().isThrownBy(() -> Units.parseDuration("30")).withMessageContaining("'30'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "../orders", "a/b", "-flag", "two words", "orders\n"})
  void rejectsNamesThatAreUnsafeInAPathOrALogLine(String name) {
    assertThatIllegalArgumentException().isThrownBy(() -> Names.requireValidName("log name", name))
        .withMessageStartingWith("log name").withMessageNotContaining("\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"node-1.example:7400", "127.0.0.1:1", "[::1]:65535"})
  void printsAnAddressAsItWasParsed(String text) {
    assertThat(Address.parse(text)).hasToString(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"host", ":7400", "host:0", "host:65536", "::1:7400"})
  void rejectsAnInvalidAddress(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Address.parse(text));
  }

  @Test
  void appliesSettingsRegardlessOfLetterCaseAndSpacesAndAcceptsItsOwnOutput() {
    LogSettings settings =
        LogSettings.DEFAULTS.withChanges(Map.of(" Max-Bytes ", "1GiB\r", "snapshot-kinds", "search, ledger,search"));

    assertThat(settings.maxBytes()).isEqualTo(1L << 30);
    assertThat(settings.snapshotKinds()).containsExactly("ledger", "search");
    assertThat(LogSettings.DEFAULTS.withChanges(settings.toMap())).isEqualTo(settings);
  }

  @ParameterizedTest
  @CsvSource({"max-size, 1GiB", "max-bytes, 5", "max-record-bytes, 1GiB", "snapshot-policy, never"})
  void namesAnInvalidSetting(String key, String value) {
    assertThatIllegalArgumentException().isThrownBy(() -> LogSettings.DEFAULTS.withChanges(Map.of(key, value)))
        .withMessageContaining(key);
  }
}
