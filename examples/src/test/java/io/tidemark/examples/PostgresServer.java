package io.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import io.tidemark.bench.fault.TemporaryCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** A PostgreSQL server on loopback, from the programs in the directory that {@link #VARIABLE} names. */
final class PostgresServer {
  static final String VARIABLE = "TIDEMARK_POSTGRES_BIN";

  /** PostgreSQL refuses to run as root. */
  private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;
  private static final String UNPRIVILEGED_USER = "nobody";

  private final Path directory;
  private final int port = TemporaryCluster.findFreeBasePort(1);

  PostgresServer(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    if (IS_ROOT) {
      Files.setOwner(directory,
          directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(UNPRIVILEGED_USER));
    }
    runProgram("initdb", "--pgdata=data", "--username=shop", "--auth=trust", "--no-sync");
    start();
  }

  String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=shop";
  }

  Connection openConnection() throws SQLException {
    return DriverManager.getConnection(getUrl());
  }

  long queryNumber(String query) throws SQLException {
    try (Connection database = openConnection();
        Statement statement = database.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      assertThat(result.next()).isTrue();
      return result.getLong(1);
    }
  }

  void start() throws IOException, InterruptedException {
    runProgram("pg_ctl", "start", "--pgdata=data", "--log=server.log", "--wait",
        "--options=-p " + port + " -c listen_addresses=127.0.0.1 -c unix_socket_directories=");
  }

  /** Stops the server without a checkpoint, as a crash does. */
  void stop() throws IOException, InterruptedException {
    runProgram("pg_ctl", "stop", "--pgdata=data", "--mode=immediate", "--wait");
  }

  private void runProgram(String name, String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(IS_ROOT
        ? List.of("setpriv", "--reuid=" + UNPRIVILEGED_USER, "--regid=65534", "--clear-groups") : List.of());
    command.add(Path.of(System.getenv(VARIABLE), name).toString());
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(command + ": " + output).isZero();
  }
}
