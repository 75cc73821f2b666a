package io.tidemark.server.config;

import io.tidemark.archive.store.S3Options;
import io.tidemark.protocol.ArchiveUris;
import io.tidemark.protocol.Names;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** {@code roots} are the URIs under which a log's archive may lie; none by default. */
public record ArchiveConfig(List<String> roots, S3Options s3) {
  /** The name of an instance ends with two numbers, neither of which is padded. */
  private static final Pattern INSTANCE = Pattern.compile(".+(-(0|[1-9]\\d*)){2}");

  /** Throws {@link IllegalArgumentException} unless {@code uri}, which is in normal form, is empty or under a root. */
  public void checkUri(String uri) {
    if (!uri.isEmpty() && roots.stream().noneMatch(root -> ArchiveUris.isUnder(uri, root))) {
      throw new IllegalArgumentException("archive-uri " + Names.quote(uri) + " is not under the node setting "
          + "archive-roots=" + Names.quote(String.join(",", roots)) + "; add its location there on every node");
    }
  }

  /**
   * Like {@link #checkUri}, for a URI that a user assigns to a log. Unless it is a root itself, it must not lie within
   * the directories that an archive under the same root can have.
   */
  public void checkNewUri(String uri) {
    checkUri(uri);
    if (roots.contains(uri)) {
      return;
    }
    roots.stream().filter(root -> ArchiveUris.isUnder(uri, root))
        .flatMap(root -> findReservedSegment(URI.create("file://" + uri.substring(root.length())).getPath()).stream())
        .findFirst().ifPresent(segment -> {
          throw new IllegalArgumentException("archive-uri " + Names.quote(uri) + " may lie within another archive, "
              + "which uses directory names such as " + Names.quote(segment) + "; choose another path, or add exactly "
              + "this URI to the node setting archive-roots on every node");
        });
  }

  /** Returns the outermost root that contains {@code uri}, or the empty string. */
  public String findRoot(String uri) {
    return roots.stream().filter(root -> ArchiveUris.isUnder(uri, root)).min(Comparator.comparingInt(String::length))
        .orElse("");
  }

  /** Returns a copy that may be printed. */
  public ArchiveConfig maskCredentials() {
    String mask = s3.secretAccessKey().isEmpty() ? "" : "(hidden)";
    return new ArchiveConfig(roots, new S3Options(s3.endpoint(), s3.region(), mask, mask));
  }

  /** {@code path} is decoded, and begins with a slash. An archive's objects lie under LOG/INSTANCE/DIRECTORY/. */
  private static Optional<String> findReservedSegment(String path) {
    String[] segments = path.split("/", -1);
    return IntStream.range(1, segments.length)
        .filter(depth -> segments[depth].startsWith("@") || depth >= 2 && INSTANCE.matcher(segments[depth]).matches()
            || depth >= 3 && segments[depth].equalsIgnoreCase("manifests"))
        .mapToObj(depth -> segments[depth]).findFirst();
  }
}
