package io.tidemark.transport.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The content of a PEM file at one moment. Messages name the file and never quote its content. */
public record PemFile(Path path, String text) {
  private static final int MAX_BYTES = 4 << 20;
  private static final Pattern BLOCK = Pattern.compile("-----BEGIN ([A-Z ]+)-----([A-Za-z0-9+/=\\s]+)-----END");
  private static final Map<String, String> SIGNATURE_ALGORITHMS = Map.of("EC", "SHA256withECDSA", "RSA",
      "SHA256withRSA");

  /** Reads a file. */
  public static PemFile read(Path path) throws IOException {
    try (var input = Files.newInputStream(path)) {
      return new PemFile(path, new String(input.readNBytes(MAX_BYTES), StandardCharsets.ISO_8859_1));
    } catch (NoSuchFileException e) {
      throw new IOException("TLS file " + path + " does not exist", e);
    } catch (AccessDeniedException e) {
      throw new IOException("TLS file " + path + " is not readable by this user", e);
    }
  }

  /** Returns the certificates in the order of the file; there is at least one. */
  public List<X509Certificate> parseCertificates() throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      for (byte[] block : decodeBlocks("CERTIFICATE")) {
        certificates.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
      }
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(path + " has an invalid certificate: " + e.getMessage(), e);
    }
    if (certificates.isEmpty()) {
      throw new IOException(path + " has no PEM block 'BEGIN CERTIFICATE'");
    }
    return certificates;
  }

  /** Returns the private key, after checking that it belongs to {@code certificate}. */
  public PrivateKey parseKey(X509Certificate certificate) throws IOException {
    String keyAlgorithm = certificate.getPublicKey().getAlgorithm();
    String mismatch = path + " is not the key of the certificate " + certificate.getSubjectX500Principal();
    if (!SIGNATURE_ALGORITHMS.containsKey(keyAlgorithm)) {
      throw new IOException("the certificate of " + path + " has a key of type " + keyAlgorithm + "; use EC or RSA");
    }
    try {
      byte[] encoding = decodeBlocks("PRIVATE KEY").stream().findFirst()
          .orElseThrow(() -> new IOException(path + " has no PEM block 'BEGIN PRIVATE KEY'; convert a key in another"
              + " format with 'openssl pkcs8 -topk8 -nocrypt'"));
      PrivateKey key = KeyFactory.getInstance(keyAlgorithm).generatePrivate(new PKCS8EncodedKeySpec(encoding));
      Signature signature = Signature.getInstance(SIGNATURE_ALGORITHMS.get(keyAlgorithm));
      signature.initSign(key);
      byte[] probe = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(probe)) {
        throw new IOException(mismatch);
      }
      return key;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(mismatch, e);
    }
  }

  /** Omits the content, which may be a key. */
  @Override
  public String toString() {
    return path.toString();
  }

  private List<byte[]> decodeBlocks(String label) {
    return BLOCK.matcher(text).results().filter(block -> block.group(1).equals(label))
        .map(block -> Base64.getMimeDecoder().decode(block.group(2))).toList();
  }
}
