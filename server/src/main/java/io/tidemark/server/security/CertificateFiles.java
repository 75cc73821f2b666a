package io.tidemark.server.security;

import io.tidemark.protocol.model.Identity;
import io.tidemark.transport.tls.TlsFiles;
import java.nio.file.Path;
import java.util.Locale;

/**
 * The file names in the directory of a {@link CertificateAuthority}. They are separate from that class because loading
 * it makes the JVM verify the signed Bouncy Castle jars, which would delay every command
 * (journal/measurements/80-tls-start-time.md).
 */
public final class CertificateFiles {
  private static final String AUTHORITY_NAME = "ca";

  private CertificateFiles() {}

  /** Returns the files of {@code identity}. */
  public static TlsFiles getFiles(Path directory, Identity identity) {
    return getFiles(directory, identity.kind().name().toLowerCase(Locale.ROOT) + "-" + identity.name());
  }

  static TlsFiles getAuthorityFiles(Path directory) {
    return getFiles(directory, AUTHORITY_NAME);
  }

  private static TlsFiles getFiles(Path directory, String name) {
    return new TlsFiles(directory.resolve(AUTHORITY_NAME + ".pem"), directory.resolve(name + ".pem"),
        directory.resolve(name + ".key"));
  }
}
