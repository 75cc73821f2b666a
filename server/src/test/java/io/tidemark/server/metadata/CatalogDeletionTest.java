package io.tidemark.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.CatalogRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogDeletionTest {
  @Test
  void imageOfTheFirstReleaseProvesTheDeletionOfEarlierLogsToLaterReaders() {
    Catalog reader = new Catalog();
    reader.restoreImage(restoreEmptyImage(0).createImage());

    assertThat(reader.isDeleted(20)).isTrue();
    assertThat(reader.isDeleted(21)).isFalse();
  }

  @Test
  void absenceFromALaterImageProvesNoDeletion() {
    assertThat(restoreEmptyImage(FormatVersion.V1).isDeleted(20)).isFalse();
  }

  /** Each name keeps its end offset, so that a log of that name never reuses one. */
  @Test
  void expectedToFailBoundsTheNamesOfDeletedLogs() {
    Catalog catalog = restoreEmptyImage(FormatVersion.V4);
    for (int index = 0; index < 100_000; index++) {
      catalog.applyRecord(new CatalogRecord.OffsetsReserved("deleted-" + index, 1));
    }

    assertThat(catalog.getEntryCount()).isEqualTo(100_000);
  }

  private static Catalog restoreEmptyImage(int formatVersion) {
    Catalog catalog = new Catalog();
    catalog.restoreImage(
        new Catalog.Image(20, 1, List.of(), List.of(), formatVersion, "", List.of(), catalog.createImage().commands(),
            0, Map.of(), 0, catalog.createImage().kafkaMembership()));
    return catalog;
  }
}
