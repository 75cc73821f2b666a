package io.tidemark.server.config;

import io.tidemark.archive.store.S3Options;
import io.tidemark.protocol.ArchiveUris;
import io.tidemark.protocol.Names;
import java.util.List;

/** {@code roots} are the URIs under which a log's archive may lie; none by default. */
public record ArchiveConfig(List<String> roots, S3Options s3) {
  /** Throws {@link IllegalArgumentException} unless {@code uri}, which is in normal form, is empty or under a root. */
  public void checkUri(String uri) {
    if (!uri.isEmpty() && roots.stream().noneMatch(root -> ArchiveUris.isUnder(uri, root))) {
      throw new IllegalArgumentException("archive-uri " + Names.quote(uri) + " is not under the node setting "
          + "archive-roots=" + Names.quote(String.join(",", roots)) + "; add its location there on every node");
    }
  }
}
