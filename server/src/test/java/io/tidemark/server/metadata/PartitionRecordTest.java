package io.tidemark.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.server.catalog.CatalogRecord;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionRecordTest {
  @Test
  void fitsTheLargestCreationOnAThousandNodesIntoOneRecord() {
    var creation = new CatalogRecord.PartitionsCreated("orders", 1,
        Collections.nCopies(Partitions.MAX_COUNT, new CatalogRecord.Placement(List.of(1, 2, 3, 4, 5), 1)),
        IntStream.rangeClosed(1, 1000).boxed().collect(Collectors.toMap(nodeId -> nodeId, _ -> List.of(1L, 2L))),
        LogSettings.DEFAULTS, 0, Optional.empty());

    assertThat(CatalogRecord.CODEC.encode(creation).length).isLessThan(CatalogRecord.MAX_ENCODED_BYTES);
  }
}
