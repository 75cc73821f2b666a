package io.tidemark.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.KafkaMember;
import io.tidemark.server.catalog.MetadataSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

class KafkaMembershipTest {
  private final Catalog catalog = new Catalog();

  @Test
  void ignoresTheChangeOfAnEarlierCoordinator() {
    catalog.applyRecord(new CatalogRecord.KafkaCoordinatorStarted(11));
    catalog.applyRecord(createAddition(11, 1, "a"));
    catalog.applyRecord(new CatalogRecord.KafkaCoordinatorStarted(22));
    catalog.applyRecord(new CatalogRecord.KafkaMembersChanged(11, 2, 7, List.of(), List.of("a")));
    catalog.applyRecord(createAddition(22, 1, "b"));

    assertThat(catalog.getKafkaMembership().getMembersById()).containsOnlyKeys("a", "b");
  }

  @Test
  void ignoresAnOvertakenChangeAlsoAfterASnapshot() {
    catalog.applyRecord(new CatalogRecord.KafkaCoordinatorStarted(11));
    catalog.applyRecord(createAddition(11, 2, "a"));
    Catalog restored = new Catalog();
    restored.restoreImage(MetadataSnapshot.CODEC
        .decode(MetadataSnapshot.CODEC.encode(new MetadataSnapshot(catalog.createImage(), new byte[0], 0))).catalog());
    restored.applyRecord(new CatalogRecord.KafkaCoordinatorStarted(11));
    restored.applyRecord(createAddition(11, 1, "b"));
    restored.applyRecord(createAddition(11, 3, "c"));

    assertThat(restored.getKafkaMembership().getMembersById()).containsOnlyKeys("a", "c");
  }

  private static CatalogRecord createAddition(long token, long sequence, String memberId) {
    return new CatalogRecord.KafkaMembersChanged(token, sequence, 7,
        List.of(new KafkaMember("group", memberId, "user", 1, "", 6_000, 60_000, KafkaMember.State.ACTIVE)), List.of());
  }
}
