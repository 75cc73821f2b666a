package io.tidemark.server.security;

import io.tidemark.protocol.model.Identity;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.tls.TlsContext;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.Optional;

/** Loads a node's TLS context, with the checks that tie certificates to the node and the cluster. */
public final class NodeTls {
  private NodeTls() {}

  /** Returns the credentials with which the node listens and connects. */
  public static Credentials loadCredentials(NodeConfig config) throws IOException {
    Identity self = Identity.ofNode(config.nodeId());
    if (config.security().tlsFiles().isEmpty()) {
      return new Credentials(Optional.empty(), "", Optional.of(self));
    }
    String clusterId = config.clusterId();
    TlsContext tls = TlsContext.loadForNode(config.security().tlsFiles().get(), certificate -> {
      Identity identity = CertificateIdentities.parseIdentity(certificate, clusterId, false);
      if (!identity.equals(self)) {
        throw new CertificateException("the certificate is for " + identity.getActor() + ", but this is node "
            + config.nodeId() + ", whose certificate names " + CertificateIdentities.formatUri(clusterId, self));
      }
      CertificateHosts.requireHost(certificate, config.getOwnNode().address().host());
    }, certificate -> {
      Identity identity = CertificateIdentities.parseIdentity(certificate, clusterId, false);
      if (identity.kind() != Identity.Kind.NODE) {
        throw new CertificateException("the certificate is for user " + identity.name() + ", not for a node");
      }
    });
    return new Credentials(Optional.of(tls), "", Optional.empty());
  }

  /** Returns the credentials with which a read proxy listens and connects. */
  public static Credentials loadCredentials(ProxyConfig config) throws IOException {
    if (config.security().tlsFiles().isEmpty()) {
      return Credentials.NONE;
    }
    TlsContext tls = TlsContext.loadForNode(config.security().tlsFiles().get(), certificate -> {
      Identity identity = CertificateIdentities.parseIdentity(certificate, config.clusterId(), false);
      if (identity.kind() != Identity.Kind.PROXY) {
        throw new CertificateException("the certificate is for " + identity.getActor()
            + ", not for a read proxy; issue one with 'tidemark certificate issue --proxy'");
      }
      CertificateHosts.requireHost(certificate, config.address().host());
    }, certificate -> {
      Identity identity = CertificateIdentities.parseIdentity(certificate, config.clusterId(), false);
      if (identity.kind() == Identity.Kind.USER) {
        throw new CertificateException("the certificate is for user " + identity.name() + ", not for a node or proxy");
      }
    });
    return new Credentials(Optional.of(tls), "", Optional.empty());
  }
}
