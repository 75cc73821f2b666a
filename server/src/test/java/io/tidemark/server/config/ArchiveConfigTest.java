package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.store.S3Options;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveConfigTest {
  private static final String ROOT = "s3://audit";
  private static final ArchiveConfig CONFIG = new ArchiveConfig(
      List.of(ROOT, ROOT + "/orders", ROOT + "/sites/2027-10-10"), new S3Options("", "", "", ""));

  @ParameterizedTest
  @ValueSource(strings = {"/orders/site-7-0", "/orders/site-7-0/retired", "/team/orders/site-7-0/restores/x",
      "/orders/site%2D7%2D0", "/orders%2Fsite-7-0", "/a/b/manifests/8", "/@stores/1", "/team/%40stores"})
  void refusesUriWithinAnotherArchive(String path) {
    assertThatIllegalArgumentException().isThrownBy(() -> CONFIG.checkNewUri(ROOT + path))
        .withMessageContaining("within another archive");
  }

  @Test
  void refusesDirectoryOfInstance() {
    String directory = ArchiveKeys.create("orders", "site", 7, 0).getEntryDirectory();

    assertThatIllegalArgumentException().isThrownBy(() -> CONFIG.checkNewUri(ROOT + "/" + directory + "x"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/team", "/site-1-2", "/team/2027-01-10", "/team/manifests", "/sites/2027-10-10"})
  void acceptsOtherUrisAndRoots(String path) {
    assertThatCode(() -> CONFIG.checkNewUri(ROOT + path)).doesNotThrowAnyException();
  }
}
