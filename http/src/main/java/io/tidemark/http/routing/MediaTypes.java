package io.tidemark.http.routing;

/** The media types of the API. A page on another origin cannot send any of them without a preflight request. */
public final class MediaTypes {
  public static final String JSON = "application/json";
  public static final String JSON_LINES = "application/x-ndjson";
  public static final String BYTES = "application/octet-stream";

  private MediaTypes() {}
}
