package io.tidemark.server.security;

import io.netty.util.NetUtil;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.Identity;
import io.tidemark.transport.tls.PemFile;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A certificate authority for one cluster, kept in a directory of PEM files. Keys are P-256, readable by the owner. */
public final class CertificateAuthority {
  /** The validity of node and user certificates unless another is chosen. */
  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(365);
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
  private static final Duration CLOCK_SKEW = Duration.ofHours(1);
  private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?");

  private final Path directory;
  private final X509Certificate certificate;
  private final PrivateKey key;
  private final X500Name subject;
  private final String clusterId;

  private CertificateAuthority(Path directory) throws IOException {
    this.directory = directory;
    TlsFiles files = CertificateFiles.getAuthorityFiles(directory);
    certificate = PemFile.read(files.caFile()).parseCertificates().getFirst();
    key = PemFile.read(files.keyFile().orElseThrow()).parseKey(certificate);
    subject = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    clusterId = Arrays.stream(subject.getRDNs(BCStyle.O)).map(rdn -> rdn.getFirst().getValue().toString()).findFirst()
        .orElseThrow(() -> new IOException(files.caFile() + " was not created by 'tidemark certificate init'"));
  }

  /** Creates an authority. An existing one is never replaced. */
  public static CertificateAuthority create(Path directory, String clusterId) throws IOException {
    X500Name subject = createSubject(Names.requireValidName("cluster id", clusterId),
        "Tidemark CA " + HexFormat.of().toHexDigits(new SecureRandom().nextInt()));
    TlsFiles files = CertificateFiles.getAuthorityFiles(Files.createDirectories(directory));
    if (Files.exists(files.caFile()) || Files.exists(files.keyFile().orElseThrow())) {
      throw new IOException(directory + " already holds a certificate authority; use 'tidemark certificate issue' for "
          + "more certificates, or choose another directory");
    }
    try {
      KeyPair keys = generateKeyPair();
      X509v3CertificateBuilder builder = createBuilder(subject, subject, keys.getPublic(), AUTHORITY_VALIDITY)
          .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
          .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
      writeSigned(files, builder, keys.getPrivate(), keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot create a certificate authority in " + directory + ": " + e.getMessage(), e);
    }
    return open(directory);
  }

  /** Opens an authority that {@link #create} made. */
  public static CertificateAuthority open(Path directory) throws IOException {
    return new CertificateAuthority(directory);
  }

  /**
   * Returns {@code host} if a certificate can name it.
   *
   * @throws IllegalArgumentException otherwise
   */
  public static String requireValidHost(String host) {
    if (!HOST_NAME.matcher(host).matches() && !NetUtil.isValidIpV6Address(host)) {
      throw new IllegalArgumentException("host " + Names.quote(host) + " is not a DNS name or an IP address; give it "
          + "without a port");
    }
    return host;
  }

  /** Issues or renews a node's certificate. {@code hosts} are the names and addresses by which it is reached. */
  public TlsFiles issueNodeCertificate(int nodeId, List<String> hosts, Duration validity) throws IOException {
    return issueCertificate(Identity.ofNode(nodeId), hosts, validity, KeyPurposeId.id_kp_clientAuth,
        KeyPurposeId.id_kp_serverAuth);
  }

  /** Issues or renews a read proxy's certificate. {@code hosts} are the names and addresses by which it is reached. */
  public TlsFiles issueProxyCertificate(String name, List<String> hosts, Duration validity) throws IOException {
    return issueCertificate(Identity.ofProxy(Names.requireValidName("proxy name", name)), hosts, validity,
        KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth);
  }

  /** Issues or renews a user's certificate. */
  public TlsFiles issueUserCertificate(String name, Duration validity) throws IOException {
    return issueCertificate(Identity.ofUser(Names.requireValidName("user name", name)), List.of(), validity,
        KeyPurposeId.id_kp_clientAuth);
  }

  private TlsFiles issueCertificate(Identity identity, List<String> hosts, Duration validity, KeyPurposeId... purposes)
      throws IOException {
    if (validity.compareTo(AUTHORITY_VALIDITY) > 0) {
      throw new IllegalArgumentException("a validity of " + Units.formatDuration(validity) + " exceeds the "
          + AUTHORITY_VALIDITY.toDays() + " days of the authority");
    }
    List<GeneralName> names = new ArrayList<>();
    names.add(new GeneralName(GeneralName.uniformResourceIdentifier,
        CertificateIdentities.formatUri(clusterId, identity)));
    for (String host : hosts) {
      boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
      names.add(new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, requireValidHost(host)));
    }
    TlsFiles files = CertificateFiles.getFiles(directory, identity);
    try {
      KeyPair keys = generateKeyPair();
      var builder = createBuilder(subject, createSubject(clusterId, identity.getActor()), keys.getPublic(), validity)
          .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
          .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
          .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
          .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names.toArray(GeneralName[]::new)))
          .addExtension(Extension.authorityKeyIdentifier, false,
              new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
      writeSigned(files, builder, keys.getPrivate(), key);
      return files;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue a certificate for " + identity.getActor() + ": " + e.getMessage(), e);
    }
  }

  /** X.509 limits each part of a subject to 64 characters; the alternative name carries the whole identity. */
  private static X500Name createSubject(String clusterId, String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.O, clusterId)
        .addRDN(BCStyle.CN, commonName.substring(0, Math.min(commonName.length(), 64))).build();
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(X500Name issuer, X500Name subject, PublicKey publicKey,
      Duration validity) throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(issuer, new BigInteger(127, new SecureRandom()),
        Date.from(now.minus(CLOCK_SKEW)), Date.from(now.plus(validity)), subject, publicKey)
        .addExtension(Extension.subjectKeyIdentifier, false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static void writeSigned(TlsFiles files, X509v3CertificateBuilder builder, PrivateKey subjectKey,
      PrivateKey issuerKey) throws GeneralSecurityException, OperatorCreationException, IOException {
    X509Certificate signed = new JcaX509CertificateConverter()
        .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)));
    writePem(files.keyFile().orElseThrow(), "PRIVATE KEY", subjectKey.getEncoded(), "rw-------");
    writePem(files.certificateFile().orElseThrow(), "CERTIFICATE", signed.getEncoded(), "rw-r--r--");
  }

  private static void writePem(Path file, String label, byte[] encoding, String permissions) throws IOException {
    Path temporary = Files.createTempFile(file.toAbsolutePath().getParent(), ".tidemark", ".tmp",
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    Files.writeString(temporary, "-----BEGIN " + label + "-----\n"
        + Base64.getMimeEncoder(64, new byte[]{'\n'}).encodeToString(encoding) + "\n-----END " + label + "-----\n",
        StandardOpenOption.SYNC);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel parent = FileChannel.open(temporary.resolveSibling(""))) {
      parent.force(true);
    }
  }
}
