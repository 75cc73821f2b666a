package io.tidemark.transport.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;

/** A condition on a certificate, in addition to its signature and its validity period. */
@FunctionalInterface
public interface CertificateCheck {
  CertificateCheck NONE = certificate -> {};

  /** Throws if the condition does not hold. */
  void checkCertificate(X509Certificate certificate) throws CertificateException;
}
