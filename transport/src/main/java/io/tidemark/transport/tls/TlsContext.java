package io.tidemark.transport.tls;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.tidemark.protocol.model.Address;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the TLS handlers of new connections, on BoringSSL where it loads and otherwise on the JDK's provider. It
 * reads its files every second; files that are invalid, as in the middle of a rotation, leave the previous ones in use.
 * Thread-safe.
 */
public final class TlsContext {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsContext.class);
  private static final Executor RELOAD_EXECUTOR = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);
  private static final List<String> PROTOCOLS = List.of("TLSv1.3", "TLSv1.2");
  // Netty copies the key into a key store in memory. PKCS #12 would run 10,000 rounds of PBKDF2 twice to do so.
  private static final String KEY_STORE_TYPE = "JKS";

  private record Contexts(List<PemFile> sources, SslContext client, Optional<SslContext> server,
      Optional<X509Certificate> certificate) {}

  private final TlsFiles files;
  private final CertificateCheck ownCheck;
  private final CertificateCheck serverCheck;
  private final boolean isServer;
  private volatile Contexts contexts;
  private String lastProblem = "";

  private TlsContext(TlsFiles files, CertificateCheck ownCheck, CertificateCheck serverCheck, boolean isServer)
      throws IOException {
    this.files = files;
    this.ownCheck = ownCheck;
    this.serverCheck = serverCheck;
    this.isServer = isServer;
    contexts = createContexts(readSources());
    scheduleReload(new WeakReference<>(this));
  }

  /** Loads a context that only opens connections. */
  public static TlsContext loadForClient(TlsFiles files) throws IOException {
    return new TlsContext(files, CertificateCheck.NONE, CertificateCheck.NONE, false);
  }

  /**
   * Loads a context that also accepts connections. Its certificate must be signed by one of its own authorities.
   *
   * @param ownCheck applies to the certificate in {@code files}
   * @param serverCheck applies to the servers to which this side connects
   */
  public static TlsContext loadForNode(TlsFiles files, CertificateCheck ownCheck, CertificateCheck serverCheck)
      throws IOException {
    return new TlsContext(files, ownCheck, serverCheck, true);
  }

  /** Returns the verified certificate of the channel's peer; empty without TLS or if the peer presented none. */
  public static Optional<X509Certificate> findPeerCertificate(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    try {
      return handler == null
          ? Optional.empty()
          : Optional.of((X509Certificate) handler.engine().getSession().getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      return Optional.empty();
    }
  }

  /** Returns the name of the TLS implementation in use. */
  public static String getProviderName() {
    return OpenSsl.isAvailable() ? OpenSsl.versionString() : "JDK";
  }

  /** Creates the first handler of an accepted channel. It asks for a client certificate, and requires none. */
  public SslHandler createServerHandler(ByteBufAllocator allocator) {
    return contexts.server().orElseThrow().newHandler(allocator);
  }

  /** Creates the first handler of a channel to {@code address}, whose host the server's certificate must name. */
  public SslHandler createClientHandler(ByteBufAllocator allocator, Address address) {
    return contexts.client().newHandler(allocator, address.host(), address.port());
  }

  /** Returns the certificate that new connections present. */
  public Optional<X509Certificate> getCertificate() {
    return contexts.certificate();
  }

  /** The reference is weak, so that a context needs no closing. */
  private static void scheduleReload(WeakReference<TlsContext> reference) {
    RELOAD_EXECUTOR.execute(() -> {
      TlsContext context = reference.get();
      if (context != null) {
        context.reloadIfChanged();
        scheduleReload(reference);
      }
    });
  }

  private void reloadIfChanged() {
    try {
      List<PemFile> sources = readSources();
      if (!sources.equals(contexts.sources())) {
        contexts = createContexts(sources);
        LOGGER.info("reloaded the TLS files {}", sources);
      }
      lastProblem = "";
    } catch (IOException | RuntimeException e) {
      String problem = String.valueOf(e.getMessage());
      if (!problem.equals(lastProblem)) {
        lastProblem = problem;
        LOGGER.warn("cannot reload the TLS files, so the previous ones stay in use: {}", problem);
      }
    }
  }

  private List<PemFile> readSources() throws IOException {
    PemFile authorities = PemFile.read(files.caFile());
    return files.certificateFile().isEmpty()
        ? List.of(authorities)
        : List.of(authorities, PemFile.read(files.certificateFile().get()),
            PemFile.read(files.keyFile().orElseThrow()));
  }

  private Contexts createContexts(List<PemFile> sources) throws IOException {
    try {
      var trustManager = new CheckingTrustManager(sources.get(0).parseCertificates(), serverCheck);
      SslContextBuilder client = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
      if (sources.size() == 1) {
        return new Contexts(sources, buildContext(client, trustManager), Optional.empty(), Optional.empty());
      }
      X509Certificate[] chain = sources.get(1).parseCertificates().toArray(X509Certificate[]::new);
      PrivateKey key = sources.get(2).parseKey(chain[0]);
      checkOwnChain(chain, trustManager);
      Optional<SslContext> server = isServer
          ? Optional.of(
              buildContext(SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.OPTIONAL), trustManager))
          : Optional.empty();
      return new Contexts(sources, buildContext(client.keyManager(key, chain), trustManager), server,
          Optional.of(chain[0]));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use the TLS files " + sources + ": " + TlsErrors.describeCause(e), e);
    }
  }

  private void checkOwnChain(X509Certificate[] chain, CheckingTrustManager trustManager) throws CertificateException {
    if (chain[0].getNotAfter().toInstant().isBefore(Instant.now())) {
      throw new CertificateException("the certificate expired at " + chain[0].getNotAfter().toInstant());
    }
    ownCheck.checkCertificate(chain[0]);
    if (isServer) {
      trustManager.checkClientTrusted(chain, "UNKNOWN");
      trustManager.checkServerTrusted(chain, "UNKNOWN");
    }
  }

  private static SslContext buildContext(SslContextBuilder builder, CheckingTrustManager trustManager)
      throws IOException {
    SslContext context = builder.sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
        .keyStoreType(KEY_STORE_TYPE).protocols(PROTOCOLS).trustManager(trustManager).build();
    // Connections are long-lived, and a resumed session skips the verification of the chain. A server still accepts its
    // own TLS 1.3 tickets, which a reload invalidates, so callers of findPeerCertificate check the validity period.
    if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
      sessions.setSessionCacheEnabled(false);
    }
    return context;
  }
}
