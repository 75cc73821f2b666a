package io.tidemark.transport.tls;

import java.nio.file.Path;
import java.util.Optional;

/**
 * The PEM files of one side of a TLS connection.
 *
 * @param caFile the certificates of the trusted authorities
 * @param certificateFile the own certificate, followed by any intermediates; a client with a token needs none
 * @param keyFile the certificate's unencrypted PKCS #8 key
 */
public record TlsFiles(Path caFile, Optional<Path> certificateFile, Optional<Path> keyFile) {
  /** Checks that the certificate and its key are given together. */
  public TlsFiles {
    if (certificateFile.isPresent() != keyFile.isPresent()) {
      throw new IllegalArgumentException("a TLS certificate and its key must be given together, but only "
          + certificateFile.or(() -> keyFile).orElseThrow() + " was");
    }
  }

  /** Names the files of a side that presents a certificate. */
  public TlsFiles(Path caFile, Path certificateFile, Path keyFile) {
    this(caFile, Optional.of(certificateFile), Optional.of(keyFile));
  }

  /** Names the file of a client that presents no certificate. */
  public TlsFiles(Path caFile) {
    this(caFile, Optional.empty(), Optional.empty());
  }
}
