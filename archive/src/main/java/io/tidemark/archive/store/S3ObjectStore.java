package io.tidemark.archive.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.SequenceInputStream;
import java.net.SocketException;
import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Objects below a prefix of a bucket. It uses only the calls and the checksum that every S3-compatible store has. */
final class S3ObjectStore extends PooledObjectStore {
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int MAX_PAGE_SIZE = 1000;
  private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d+)-(\\d+)/.*");

  /** {@code receivedBytes} is less than the length of {@code bytes} if the server has ended the response early. */
  private record Content(byte[] bytes, int receivedBytes) {}

  private final Supplier<S3Client> client;
  private final String bucket;
  private final String prefix;

  S3ObjectStore(String uri, CallPool pool, Supplier<S3Client> client) {
    super(uri, pool);
    this.client = client;
    bucket = URI.create(uri).getAuthority();
    prefix = (URI.create(uri).getPath() + "/").substring(1);
  }

  @Override
  public CompletableFuture<Void> putObject(String key, List<byte[]> parts) {
    return submitWrite(key, () -> {
      RequestBody body = RequestBody.fromContentProvider(
          () -> new SequenceInputStream(
              Collections.enumeration(parts.stream().map(ByteArrayInputStream::new).toList())),
          parts.stream().mapToLong(part -> part.length).sum(), "application/octet-stream");
      client.get().putObject(request -> request.bucket(bucket).key(prefix + key).contentMD5(computeMd5(parts)), body);
    });
  }

  @Override
  public CompletableFuture<byte[]> readObject(String key, int position, int maxBytes) {
    return submitRead(key, () -> readRange(prefix + key, position, maxBytes));
  }

  @Override
  void readMarker() throws IOException {
    // A page can be empty although further ones follow.
    S3Object marker = client.get()
        .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix + MARKER_DIRECTORY + "/").maxKeys(1))
        .contents().stream().findFirst()
        .orElseThrow(() -> new IOException("the object is unreadable, and the store has no marker"));
    readRange(marker.key(), 0, 1);
  }

  /** A store with checksums of its own ends the response at a damaged block. */
  private byte[] readRange(String fullKey, int position, int maxBytes) throws IOException {
    String range = "bytes=" + position + "-" + (position + (maxBytes - 1L));
    try {
      Content content = client.get().getObject(request -> request.bucket(bucket).key(fullKey).range(range),
          (response, input) -> readContent(response, input, maxBytes));
      if (content.receivedBytes < content.bytes.length) {
        throw new UnreadableContentException(
            "the response ended after " + content.receivedBytes + " of " + content.bytes.length + " bytes");
      }
      return content.bytes;
    } catch (S3Exception e) {
      if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
        return new byte[0];
      }
      throw e;
    }
  }

  /** A gateway may send chunks without {@code Content-Length}. */
  private static Content readContent(GetObjectResponse response, InputStream input, int maxBytes) throws IOException {
    if (response.contentLength() != null) {
      return readAvailable(input, Math.clamp(response.contentLength(), 0, maxBytes));
    }
    Matcher range = CONTENT_RANGE.matcher(String.valueOf(response.contentRange()));
    if (range.matches()) {
      return readAvailable(input,
          Math.clamp(Long.parseLong(range.group(2)) - Long.parseLong(range.group(1)) + 1, 0, maxBytes));
    }
    byte[] bytes = input.readNBytes(maxBytes);
    return new Content(bytes, bytes.length);
  }

  private static Content readAvailable(InputStream input, int sizeBytes) throws IOException {
    byte[] bytes = new byte[sizeBytes];
    int receivedBytes = 0;
    try {
      for (int count = 0; count >= 0 && receivedBytes < sizeBytes; receivedBytes += Math.max(count, 0)) {
        count = input.read(bytes, receivedBytes, sizeBytes - receivedBytes);
      }
    } catch (InterruptedIOException | SocketException e) {
      throw e;
    } catch (IOException _) {
      // The JDK reports a premature end as a plain IOException.
    }
    return new Content(bytes, receivedBytes);
  }

  @Override
  public CompletableFuture<List<String>> listNames(String directory, String afterName, int maxCount) {
    String start = prefix + directory;
    return submitCall(directory, () -> client.get()
        .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(start).delimiter("/")
            .startAfter(afterName.isEmpty() ? null : start + afterName).maxKeys(Math.min(maxCount, MAX_PAGE_SIZE)))
        .stream()
        .flatMap(page -> Stream.concat(page.contents().stream().map(S3Object::key),
            page.commonPrefixes().stream().map(CommonPrefix::prefix)))
        .map(key -> key.substring(start.length()).replace("/", "")).filter(name -> !name.isEmpty()).limit(maxCount)
        .sorted().toList());
  }

  @Override
  public CompletableFuture<Void> deleteObject(String key) {
    return submitWrite(key, () -> client.get().deleteObject(request -> request.bucket(bucket).key(prefix + key)));
  }

  /** A server's message can quote the access key, so only its status and code are kept. */
  @Override
  ArchiveException translateFailure(String key, Exception cause) {
    if (cause instanceof NoSuchKeyException) {
      return new ArchiveException(ArchiveException.Kind.MISSING, getUri(), key, "");
    }
    return new ArchiveException(ArchiveException.Kind.UNAVAILABLE, getUri(), key,
        cause instanceof S3Exception refusal
            ? "HTTP " + refusal.statusCode() + " " + refusal.awsErrorDetails().errorCode()
            : String.valueOf(cause.getMessage()));
  }

  private static String computeMd5(List<byte[]> parts) {
    try {
      MessageDigest digest = MessageDigest.getInstance("MD5");
      parts.forEach(digest::update);
      return Base64.getEncoder().encodeToString(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this Java platform lacks MD5", e);
    }
  }
}
