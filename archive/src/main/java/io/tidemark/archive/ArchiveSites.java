package io.tidemark.archive;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Groups the hosts that have written manifests together, which tells a cluster from its copies across all logs. */
final class ArchiveSites {
  /** Stands for the hosts of format 3, whose manifests name none. */
  private static final long UNKNOWN_HOST_ID = 0;

  /** A forest whose roots are the lowest host id of each site. */
  private final Map<Long, Long> parentsByHostId = new HashMap<>();

  ArchiveSites(List<Manifest> manifests) {
    for (Manifest manifest : manifests) {
      long siteId = findSiteId(manifest);
      listHostIds(manifest).stream().map(this::findRoot).toList().forEach(root -> parentsByHostId.put(root, siteId));
    }
  }

  /** Returns the lowest host id of the site that wrote {@code manifest}. */
  long findSiteId(Manifest manifest) {
    return listHostIds(manifest).stream().mapToLong(this::findRoot).min().orElseThrow();
  }

  private long findRoot(long hostId) {
    long root = hostId;
    while (parentsByHostId.getOrDefault(root, root) != root) {
      root = parentsByHostId.getOrDefault(root, root);
    }
    return root;
  }

  private static List<Long> listHostIds(Manifest manifest) {
    return manifest.writer().map(writer -> List.copyOf(writer.hostIdsByNodeId().values()))
        .orElse(List.of(UNKNOWN_HOST_ID));
  }
}
