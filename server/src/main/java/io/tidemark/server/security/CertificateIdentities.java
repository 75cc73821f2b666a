package io.tidemark.server.security;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.Identity;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/**
 * Reads the identity in a certificate: the subject alternative name {@code tidemark://CLUSTER/node/ID},
 * {@code tidemark://CLUSTER/proxy/NAME} or
 * {@code tidemark://CLUSTER/user/NAME}, or else, if that is enabled, the common name as a user name.
 */
final class CertificateIdentities {
  private static final String URI_PREFIX = "tidemark://";
  private static final Pattern URI_PATTERN = Pattern
      .compile(URI_PREFIX + "([^/]+)/(?:node/([1-9]\\d{0,9})|user/([^/]+)|proxy/([\\w.-]+))");
  private static final int URI_NAME_TYPE = 6;

  private CertificateIdentities() {}

  static String formatUri(String clusterId, Identity identity) {
    return URI_PREFIX + clusterId + "/" + identity.kind().name().toLowerCase(Locale.ROOT) + "/" + identity.name();
  }

  /** Returns a completed future, which fails with a {@link TidemarkException} if there is no valid identity. */
  static CompletableFuture<Identity> authenticateClient(Optional<X509Certificate> certificate, String clusterId,
      boolean acceptCommonName) {
    try {
      X509Certificate presented = certificate.orElseThrow(() -> new CertificateException(
          "the client presented neither a token nor a certificate from an authority that the node trusts"));
      presented.checkValidity();
      return CompletableFuture.completedFuture(parseIdentity(presented, clusterId, acceptCommonName));
    } catch (CertificateException e) {
      return CompletableFuture
          .failedFuture(TidemarkException.of(ErrorCode.UNAUTHENTICATED, String.valueOf(e.getMessage())));
    }
  }

  /** Throws if the certificate names no valid identity, or one of another cluster. */
  static Identity parseIdentity(X509Certificate certificate, String clusterId, boolean acceptCommonName)
      throws CertificateException {
    List<String> uris =
        listAlternativeNames(certificate, URI_NAME_TYPE).stream().filter(uri -> uri.startsWith(URI_PREFIX)).toList();
    if (uris.isEmpty() && !acceptCommonName) {
      throw new CertificateException("the certificate has no URI name " + URI_PREFIX + clusterId + "/user/NAME; issue"
          + " one with 'tidemark certificate issue', or set accept-common-names=true on the nodes if their authority"
          + " serves only this cluster");
    }
    if (uris.isEmpty()) {
      return createUser(getCommonName(certificate));
    }
    Matcher matcher = URI_PATTERN.matcher(uris.getFirst());
    if (uris.size() > 1 || !matcher.matches()) {
      throw new CertificateException("the certificate names " + Names.quote(uris.toString()) + "; expected one URI "
          + URI_PREFIX + "CLUSTER/node/ID or " + URI_PREFIX + "CLUSTER/user/NAME");
    }
    if (!matcher.group(1).equals(clusterId)) {
      throw new CertificateException(
          "the certificate is for cluster " + Names.quote(matcher.group(1)) + ", not for cluster " + clusterId);
    }
    if (matcher.group(4) != null) {
      return Identity.ofProxy(matcher.group(4));
    }
    return matcher.group(2) != null
        ? new Identity(Identity.Kind.NODE, matcher.group(2), "")
        : createUser(matcher.group(3));
  }

  static List<String> listAlternativeNames(X509Certificate certificate, int type) throws CertificateException {
    return Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of()).stream()
        .filter(name -> name.getFirst().equals(type)).map(name -> (String) name.get(1)).toList();
  }

  static String getCommonName(X509Certificate certificate) throws CertificateException {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      List<String> names = new LdapName(subject).getRdns().stream().filter(rdn -> rdn.getType().equalsIgnoreCase("CN"))
          .map(rdn -> rdn.getValue().toString()).toList();
      if (names.size() != 1) {
        throw new CertificateException("the subject " + Names.quote(subject) + " must have exactly one common name");
      }
      return names.getFirst();
    } catch (InvalidNameException e) {
      throw new CertificateException("the subject " + Names.quote(subject) + " is malformed", e);
    }
  }

  private static Identity createUser(String name) throws CertificateException {
    try {
      return Identity.ofUser(Names.requireValidName("the certificate's user name", name));
    } catch (IllegalArgumentException e) {
      throw new CertificateException(e.getMessage());
    }
  }
}
