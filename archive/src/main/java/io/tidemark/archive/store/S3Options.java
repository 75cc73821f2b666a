package io.tidemark.archive.store;

/**
 * How to reach S3. For each empty value, the AWS SDK's own sources apply, such as its environment variables.
 *
 * @param endpoint the URL of another S3-compatible store
 */
public record S3Options(String endpoint, String region, String accessKeyId, String secretAccessKey) {
  /** Throws {@link IllegalArgumentException} for inconsistent values, without quoting them. */
  public S3Options {
    if (accessKeyId.isEmpty() != secretAccessKey.isEmpty()) {
      throw new IllegalArgumentException("set both archive-access-key-id and archive-secret-access-key, or neither");
    }
    if (!endpoint.isEmpty() && !endpoint.matches("https?://[\\w.:\\[\\]-]+/?")) {
      throw new IllegalArgumentException("invalid archive endpoint: expected http://HOST:PORT or https://HOST:PORT");
    }
  }

  @Override
  public String toString() {
    return "S3Options[endpoint=" + endpoint + ", region=" + region + "]";
  }
}
