package io.tidemark.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.NodeEntry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  @Test
  void boundsTheNamesOfDeletedLogsAndReusesNoOffset() {
    Catalog original = restoreEmptyImage(FormatVersion.V4);
    for (int index = 1; index <= 100_000; index++) {
      original.applyRecord(new CatalogRecord.OffsetsReserved("deleted-" + index, index));
    }
    Catalog catalog = new Catalog();
    catalog.restoreImage(original.createImage());

    assertThat(catalog.getEntryCount()).isLessThanOrEqualTo(65_536);
    assertThat(createLog(catalog, "deleted-7")).isBetween(7L, 100_000L - 49_000);
    assertThat(createLog(catalog, "deleted-99000")).isEqualTo(99_000);
  }

  /** Returns the log's first offset. */
  private static long createLog(Catalog catalog, String name) {
    var node = new NodeInfo(1, "a", Address.parse("127.0.0.1:7000"));
    catalog.applyRecord(new CatalogRecord.NodeChanged(new NodeEntry(node, 1 << 30, NodeState.ACTIVE, 0, 0), "", 0));
    catalog.applyRecord(new CatalogRecord.LogCreated(name, 0, List.of(1), List.of(), LogSettings.DEFAULTS, 1 << 20, 0,
        Optional.empty()));
    return catalog.findByName(name).orElseThrow().descriptor().firstOffset();
  }

  private static Catalog restoreEmptyImage(int formatVersion) {
    Catalog catalog = new Catalog();
    catalog.restoreImage(
        new Catalog.Image(20, 1, List.of(), List.of(), formatVersion, "", List.of(), catalog.createImage().commands(),
            0, Map.of(), 0, catalog.createImage().kafkaMembership(), 0));
    return catalog;
  }
}
