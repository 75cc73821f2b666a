package io.tidemark.bench.cluster;

import io.tidemark.protocol.model.Identity;
import io.tidemark.server.config.NodeSetting;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.CertificateFiles;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The certificate authority of a local cluster that uses TLS, in the cluster's subdirectory {@code tls}. */
public final class LocalCertificates {
  public static final String DIRECTORY_NAME = "tls";
  private static final String ADMIN_USER = "admin";
  private static final List<String> HOSTS = List.of("localhost", "127.0.0.1");

  private LocalCertificates() {}

  static TlsFiles getAdminFiles(Path clusterDirectory) {
    return CertificateFiles.getFiles(clusterDirectory.resolve(DIRECTORY_NAME), Identity.ofUser(ADMIN_USER));
  }

  /** Issues all certificates, and adds their paths to the settings of the nodes, which are ordered by id. */
  static void createCertificates(Path clusterDirectory, List<Map<String, String>> settingsByNode) throws IOException {
    var authority = CertificateAuthority.create(clusterDirectory.resolve(DIRECTORY_NAME),
        Objects.requireNonNull(settingsByNode.getFirst().get(NodeSetting.CLUSTER_ID.getKey())));
    authority.issueUserCertificate(ADMIN_USER, CertificateAuthority.DEFAULT_VALIDITY);
    for (int nodeId = 1; nodeId <= settingsByNode.size(); nodeId++) {
      Map<String, String> settings = settingsByNode.get(nodeId - 1);
      issueNodeCertificate(authority, nodeId, settings);
      settings.merge(NodeSetting.ADMIN_USERS.getKey(), ADMIN_USER, (given, admin) -> given + "," + admin);
    }
  }

  /** Issues the certificate of a node that joins later, and points its settings to it. */
  static void addNodeCertificate(Path clusterDirectory, int nodeId, Map<String, String> settings) throws IOException {
    issueNodeCertificate(CertificateAuthority.open(clusterDirectory.resolve(DIRECTORY_NAME)), nodeId, settings);
  }

  /** Issues the certificate of a read proxy, and points its settings to it. */
  static void addProxyCertificate(Path clusterDirectory, String name, Map<String, String> settings) throws IOException {
    CertificateAuthority.open(clusterDirectory.resolve(DIRECTORY_NAME)).issueProxyCertificate(name, HOSTS,
        CertificateAuthority.DEFAULT_VALIDITY);
    addFileSettings(Identity.ofProxy(name), settings);
  }

  private static void issueNodeCertificate(CertificateAuthority authority, int nodeId, Map<String, String> settings)
      throws IOException {
    authority.issueNodeCertificate(nodeId, HOSTS, CertificateAuthority.DEFAULT_VALIDITY);
    addFileSettings(Identity.ofNode(nodeId), settings);
  }

  private static void addFileSettings(Identity identity, Map<String, String> settings) {
    TlsFiles files = CertificateFiles.getFiles(Path.of("..", DIRECTORY_NAME), identity);
    settings.put(NodeSetting.TLS_CA_FILE.getKey(), files.caFile().toString());
    settings.put(NodeSetting.TLS_CERTIFICATE_FILE.getKey(), files.certificateFile().orElseThrow().toString());
    settings.put(NodeSetting.TLS_KEY_FILE.getKey(), files.keyFile().orElseThrow().toString());
  }
}
