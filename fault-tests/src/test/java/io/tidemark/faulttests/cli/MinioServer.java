package io.tidemark.faulttests.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A MinIO process on loopback, with one bucket. .ci/run installs it, and names it in {@code TIDEMARK_MINIO}. */
final class MinioServer implements AutoCloseable {
  static final String BUCKET_URI = "s3://archive";
  static final String ACCESS_KEY_ID = "test-access-key";
  static final String SECRET_ACCESS_KEY = "test-secret-key";

  private final String endpoint;
  private final Process process;

  MinioServer(Path directory) throws IOException {
    String program = System.getenv().getOrDefault("TIDEMARK_MINIO", "");
    assumeTrue(!program.isEmpty(), "TIDEMARK_MINIO is not set");
    Files.createDirectories(directory.resolve("data/archive"));
    String address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + socket.getLocalPort();
    }
    endpoint = "http://" + address;
    var builder = new ProcessBuilder(program, "server", "--address", address, "--certs-dir", "certs", "data")
        .directory(directory.toFile()).redirectErrorStream(true).redirectOutput(directory.resolve("log").toFile());
    builder.environment().putAll(Map.of("MINIO_ROOT_USER", ACCESS_KEY_ID, "MINIO_ROOT_PASSWORD", SECRET_ACCESS_KEY,
        "MINIO_UPDATE", "off", "MINIO_BROWSER", "off"));
    process = builder.start();
  }

  String getEndpoint() {
    return endpoint;
  }

  boolean isReady() {
    try {
      var connection = (HttpURLConnection) URI.create(endpoint + "/minio/health/cluster").toURL().openConnection();
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void close() {
    TestCluster.awaitExit(process.destroyForcibly());
  }
}
