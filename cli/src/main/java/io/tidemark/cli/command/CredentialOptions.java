package io.tidemark.cli.command;

import io.tidemark.protocol.Tokens;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.tls.TlsContext;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options with which a client command proves who it is. A token is never an argument, which ps would show. */
public final class CredentialOptions {
  @Option(names = "--tls-ca", scope = ScopeType.INHERIT, paramLabel = "FILE",
      description = "Use TLS, and trust this CA. Default: $TIDEMARK_TLS_CA.")
  private @Nullable Path caFile;

  @Option(names = "--tls-certificate", scope = ScopeType.INHERIT, paramLabel = "FILE",
      description = "Authenticate with this certificate. Default: $TIDEMARK_TLS_CERTIFICATE.")
  private @Nullable Path certificateFile;

  @Option(names = "--tls-key", scope = ScopeType.INHERIT, paramLabel = "FILE",
      description = "The certificate's key. Default: $TIDEMARK_TLS_KEY.")
  private @Nullable Path keyFile;

  @Option(names = "--token-file", scope = ScopeType.INHERIT, paramLabel = "FILE",
      description = "Authenticate with the token in this file. Default: the token in $TIDEMARK_TOKEN.")
  private @Nullable Path tokenFile;

  /**
   * Loads the credentials. An identity in the options takes precedence over one in the environment, and either over
   * {@code adminFiles}, which a local cluster supplies.
   */
  public Credentials loadCredentials(Optional<TlsFiles> adminFiles) throws IOException {
    boolean hasOption = certificateFile != null || keyFile != null || tokenFile != null;
    Optional<Path> certificate = hasOption ? Optional.ofNullable(certificateFile) : readPath("TLS_CERTIFICATE");
    Optional<Path> key = hasOption ? Optional.ofNullable(keyFile) : readPath("TLS_KEY");
    String token = tokenFile != null
        ? checkToken(readTokenFile(tokenFile), "--token-file " + tokenFile)
        : BaseCommand.readVariable("TIDEMARK_TOKEN").filter(_ -> !hasOption)
            .map(text -> checkToken(text, "TIDEMARK_TOKEN")).orElse("");
    boolean hasIdentity = certificate.isPresent() || key.isPresent() || !token.isEmpty();
    Optional<Path> ca = Optional.ofNullable(caFile).or(() -> adminFiles.map(TlsFiles::caFile))
        .or(() -> readPath("TLS_CA"));
    if (ca.isEmpty()) {
      if (hasIdentity) {
        throw new IllegalArgumentException("a certificate or token needs TLS; pass --tls-ca or set TIDEMARK_TLS_CA");
      }
      return Credentials.NONE;
    }
    TlsFiles files = hasIdentity || adminFiles.isEmpty()
        ? new TlsFiles(ca.get(), certificate, key)
        : new TlsFiles(ca.get(), adminFiles.get().certificateFile(), adminFiles.get().keyFile());
    return new Credentials(Optional.of(TlsContext.loadForClient(files)), token, Optional.empty());
  }

  private static String readTokenFile(Path file) throws IOException {
    try {
      return Files.readString(file);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("--token-file " + file + " is not valid UTF-8; save it in that encoding", e);
    }
  }

  private static Optional<Path> readPath(String variableSuffix) {
    return BaseCommand.readVariable("TIDEMARK_" + variableSuffix).map(Path::of);
  }

  /** The message never quotes the text, which may be another secret. */
  private static String checkToken(String text, String source) {
    String token = text.replace("\uFEFF", "").strip();
    if (!token.matches("\\p{Graph}{1," + Tokens.MAX_LENGTH + "}")) {
      throw new IllegalArgumentException(source + " must hold one token, as 'tidemark token create' prints it");
    }
    return token;
  }
}
