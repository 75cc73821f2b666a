package io.tidemark.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.internal.WebIdentityCredentialsUtils;

class ObjectStoresTest {
  private static final S3Options NO_OPTIONS = new S3Options("", "", "", "");

  @TempDir
  Path directory;

  @Test
  void storeThatHangsDelaysNoOtherRoot() throws IOException {
    Path pipe = createPipe();
    Files.write(directory.resolve("object"), new byte[3]);
    try (var stores = new ObjectStores(NO_OPTIONS)) {
      ObjectStore hung = stores.openStore(directory.toUri().toString(), "first");
      List<CompletableFuture<byte[]>> reads =
          Stream.generate(() -> hung.readObject("pipe", 0, 1)).limit(CallPool.THREAD_COUNT).toList();

      assertThat(stores.openStore(directory.toUri().toString(), "second").readObject("object", 0, 8).join()).hasSize(3);
      assertThat(reads).noneMatch(CompletableFuture::isDone);
    } finally {
      releaseReaders(pipe);
    }
  }

  @Test
  void callThatHangsFailsAsUnavailable() throws IOException {
    Path pipe = createPipe();
    try (var stores = new ObjectStores(NO_OPTIONS, Duration.ofMillis(50))) {
      assertThatThrownBy(stores.openStore(directory.toUri().toString()).readObject("pipe", 0, 1)::join)
          .matches(error -> ArchiveException.hasKind(error, ArchiveException.Kind.UNAVAILABLE))
          .hasMessageContaining("has not answered within 50ms");
    } finally {
      releaseReaders(pipe);
    }
  }

  @Test
  void onlyAMarkerCreatesTheRoot() {
    Path root = directory.resolve("renamed");
    try (var stores = new ObjectStores(NO_OPTIONS)) {
      ObjectStore store = stores.openStore(root.toUri().toString());

      assertThatThrownBy(store.putObject("orders/entries/1", List.of(new byte[1]))::join)
          .matches(error -> ArchiveException.hasKind(error, ArchiveException.Kind.UNAVAILABLE))
          .hasMessageContaining("directory " + root + " does not exist");
      assertThat(root).doesNotExist();

      store.putObject(ObjectStore.MARKER_DIRECTORY + "/1", List.of(new byte[1])).join();
      store.putObject("orders/entries/1", List.of(new byte[1])).join();
      assertThat(root.resolve("orders/entries/1")).hasSize(1);
    }
  }

  @Test
  void writeDeletesTheOldTemporaryFilesThatAListingHasShown() throws IOException {
    Path recent = Files.createFile(directory.resolve("." + UUID.randomUUID()));
    Path abandoned = Files.createFile(directory.resolve("." + UUID.randomUUID()));
    Path foreign = Files.createFile(directory.resolve(".keep"));
    for (Path file : List.of(abandoned, foreign)) {
      Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofDays(1))));
    }
    try (var stores = new ObjectStores(NO_OPTIONS)) {
      ObjectStore store = stores.openStore(directory.toUri().toString());

      assertThat(store.listNames("", "", 10).join()).isEmpty();
      assertThat(abandoned).exists();
      store.putObject("object", List.of(new byte[1])).join();

      assertThat(List.of(recent, abandoned, foreign)).filteredOn(Files::exists).containsExactly(recent, foreign);
    }
  }

  /** A directory can be opened, and fails each read, as a file with a bad sector does. */
  @Test
  @Tag("long")
  void unreadableObjectIsDamagedOnlyIfTheMarkerIsReadable() throws IOException {
    Files.createFile(Files.createDirectory(directory.resolve("object")).resolve("content"));
    try (var stores = new ObjectStores(NO_OPTIONS)) {
      ObjectStore store = stores.openStore(directory.toUri().toString());

      assertThatThrownBy(store.readObject("object", 0, 1)::join)
          .matches(error -> ArchiveException.hasKind(error, ArchiveException.Kind.UNAVAILABLE));
      store.putObject(ObjectStore.MARKER_DIRECTORY + "/1", List.of(new byte[1])).join();
      assertThatThrownBy(store.readObject("object", 0, 1)::join)
          .matches(error -> ArchiveException.hasKind(error, ArchiveException.Kind.DAMAGED));
    }
  }

  /** The marker is a pipe, so the store blocks on it between its failed read and the retry. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void objectThatIsUnreadableForAMomentIsNotDamaged() throws IOException {
    Path unreadable = Files.createDirectory(directory.resolve("unreadable"));
    Files.createFile(unreadable.resolve("content"));
    Path object = Files.createSymbolicLink(directory.resolve("object"), unreadable);
    Path intact = Files.write(directory.resolve("intact"), new byte[]{7});
    Path marker =
        Files.move(createPipe(), Files.createDirectory(directory.resolve(ObjectStore.MARKER_DIRECTORY)).resolve("1"));
    try (var stores = new ObjectStores(NO_OPTIONS)) {
      CompletableFuture<byte[]> read = stores.openStore(directory.toUri().toString()).readObject("object", 0, 1);

      try (var _ = Files.newOutputStream(marker)) {
        Files.move(intact, object, StandardCopyOption.ATOMIC_MOVE);
      }

      assertThat(read.join()).containsExactly(7);
    }
  }

  /** MinIO answers like that for an object with a flipped bit. A faulty network ends responses at varying positions. */
  @Tag("long")
  @ParameterizedTest
  @CsvSource({"0, DAMAGED", "1, UNAVAILABLE"})
  void responseThatAlwaysEndsAtTheSamePositionShowsDamage(int positionStep, ArchiveException.Kind expectedKind)
      throws IOException {
    AtomicInteger sentBytes = new AtomicInteger();
    HttpServer server = startServer(exchange -> {
      // The marker is on the second page.
      byte[] listing = ("<ListBucketResult>" + (exchange.getRequestURI().toString().contains("continuation-token")
          ? "<Contents><Key>@stores/1</Key></Contents>"
          : "<IsTruncated>true</IsTruncated><NextContinuationToken>2</NextContinuationToken>") + "</ListBucketResult>")
          .getBytes(StandardCharsets.UTF_8);
      boolean isDamaged = exchange.getRequestURI().getPath().endsWith("/object");
      exchange.sendResponseHeaders(200, listing.length);
      exchange.getResponseBody().write(listing, 0, isDamaged ? sentBytes.addAndGet(positionStep) : listing.length);
      exchange.getResponseBody().flush();
      exchange.close();
    });
    try (var stores = createStores(server, "us-east-1")) {
      assertThatThrownBy(stores.openStore("s3://bucket").readObject("object", 0, 50)::join)
          .hasMessageContaining("the response ended after")
          .matches(error -> ArchiveException.hasKind(error, expectedKind));
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAResponseWithoutContentLength(boolean hasContentRange) throws IOException {
    HttpServer server = startServer(exchange -> {
      if (hasContentRange) {
        exchange.getResponseHeaders().add("Content-Range", "bytes 2-4/5");
      }
      exchange.sendResponseHeaders(206, 0);
      exchange.getResponseBody().write(new byte[]{2, 3, 4});
      exchange.close();
    });
    try (var stores = createStores(server, "us-east-1")) {
      assertThat(stores.openStore("s3://bucket").readObject("object", 2, 50).join()).containsExactly(2, 3, 4);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void parallelCallsReuseTheirConnections() throws IOException {
    int callCount = 16;
    Set<InetSocketAddress> clientAddresses = ConcurrentHashMap.newKeySet();
    var allStarted = new Phaser(callCount);
    HttpServer server = startServer(exchange -> {
      clientAddresses.add(exchange.getRemoteAddress());
      allStarted.arriveAndAwaitAdvance();
      exchange.sendResponseHeaders(204, -1);
      exchange.close();
    });
    try (var stores = createStores(server, "us-east-1")) {
      ObjectStore store = stores.openStore("s3://bucket");
      for (int round = 0; round < 3; round++) {
        Stream.generate(() -> store.deleteObject("object")).limit(callCount).toList().forEach(CompletableFuture::join);
      }

      assertThat(clientAddresses).hasSize(callCount);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void endpointKeepsTheRegionOfTheEnvironment() throws IOException {
    CompletableFuture<String> authorization = new CompletableFuture<>();
    HttpServer server = startServer(exchange -> {
      authorization.complete(exchange.getRequestHeaders().getFirst("Authorization"));
      exchange.sendResponseHeaders(204, -1);
      exchange.close();
    });
    System.setProperty("aws.region", "eu-west-3");
    try (var stores = createStores(server, "")) {
      stores.openStore("s3://audit").deleteObject("object").join();

      assertThat(authorization.join()).contains("/eu-west-3/s3/");
    } finally {
      System.clearProperty("aws.region");
      server.stop(0);
    }
  }

  /** The call fails unless the module that also serves profiles with a role is on the class path. */
  @Test
  void supportsWebIdentityTokens() {
    assertThat(WebIdentityCredentialsUtils.factory().getClass().getName()).contains(".sts.");
  }

  private static HttpServer startServer(HttpHandler handler) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext("/", handler);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    return server;
  }

  private static ObjectStores createStores(HttpServer server, String region) {
    return new ObjectStores(new S3Options("http://127.0.0.1:" + server.getAddress().getPort(), region, "id", "secret"));
  }

  /** Opening a named pipe for reading blocks until it has a writer, as a call on a hung mount does. */
  private Path createPipe() throws IOException {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().onExit().join().exitValue()).isZero();
    return pipe;
  }

  private static void releaseReaders(Path pipe) throws IOException {
    try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
      Files.delete(pipe);
    }
  }
}
