package io.tidemark.protocol;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;

/** Validates the URIs of archives. Messages omit the value, which could hold credentials. */
public final class ArchiveUris {
  private static final Pattern BUCKET = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");
  private static final Pattern AMBIGUOUS_SEGMENT = Pattern.compile("/\\.{0,2}(/|$)");
  private static final int MAX_LENGTH = 512;

  private ArchiveUris() {}

  /** Returns the normal form of {@code text}, or throws {@link IllegalArgumentException}. */
  public static String normalizeUri(String text) {
    try {
      String stripped = text.strip();
      URI uri = new URI(stripped.endsWith("/") ? stripped.substring(0, stripped.length() - 1) : stripped);
      String scheme = Objects.requireNonNullElse(uri.getScheme(), "").toLowerCase(Locale.ROOT);
      String authority = Objects.requireNonNullElse(uri.getRawAuthority(), "");
      boolean hasPlainPath = !uri.isOpaque() && uri.getRawQuery() == null && uri.getRawFragment() == null
          && !AMBIGUOUS_SEGMENT.matcher(uri.getPath()).find()
          && uri.getPath().chars().noneMatch(Character::isISOControl);
      if (hasPlainPath && text.length() <= MAX_LENGTH && (scheme.equals("s3") && BUCKET.matcher(authority).matches()
          || scheme.equals("file") && authority.isEmpty() && !uri.getPath().isEmpty())) {
        return scheme + "://" + authority + URI.create(uri.toASCIIString()).getRawPath();
      }
    } catch (URISyntaxException e) {
      throw createException(" (" + e.getReason() + ")");
    }
    throw createException("");
  }

  /** Returns whether {@code uri} equals {@code root} or is below it. Both are in normal form. */
  public static boolean isUnder(String uri, String root) {
    return uri.equals(root) || uri.startsWith(root + "/");
  }

  private static IllegalArgumentException createException(String detail) {
    return new IllegalArgumentException("invalid archive URI" + detail + ": expected s3://BUCKET/PREFIX or "
        + "file:///PATH of at most " + MAX_LENGTH + " characters, without credentials, a query, '.' or '..'");
  }
}
