package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.archive.ArchivedAccess;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Quota;
import io.tidemark.protocol.model.Right;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchivedQuotasTest {
  @Test
  void laterManifestChangesOrRemovesOnlyTheQuotasOfItsOwnUsers() {
    var kept = new Quota("kept", 1, 1, 1);
    var changed = new Quota("changed", 2, 2, 2);
    var earlier = new ArchivedAccess(createGrants("kept", "changed", "removed"), List.of(),
        List.of(kept, new Quota("changed", 1, 1, 1), new Quota("removed", 1, 1, 1)));
    var later = new ArchivedAccess(createGrants("changed", "removed"), List.of(), List.of(changed));

    assertThat(ArchivedAccess.listLatestQuotas(List.of(earlier, later))).containsExactly(changed, kept);
  }

  private static List<Grant> createGrants(String... users) {
    return Stream.of(users).map(user -> new Grant(user, Right.READ, "orders")).toList();
  }
}
