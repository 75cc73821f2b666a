package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.config.NodeConfig;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateHostsTest {
  private @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"log1.example.com,LOG1.example.com:1", "10.0.0.1,10.0.0.1:1", "::1,[0:0:0:0:0:0:0:1]:1"})
  void acceptsCertificateOfAdvertisedHost(String host, String address) throws IOException {
    assertThat(NodeTls.loadCredentials(createConfig(host, address)).tls()).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"log1,log1.example.com:1", "localhost,127.0.0.1:1", "10.0.0.1,10.0.0.2:1", "10.0.0.1,log1:1"})
  void refusesCertificateThatLacksAdvertisedHost(String host, String address) throws IOException {
    NodeConfig config = createConfig(host, address);

    assertThatThrownBy(() -> NodeTls.loadCredentials(config)).hasMessageContaining("does not name the node's host");
  }

  @ParameterizedTest
  @CsvSource({"*.example.test,log1.example.test,true", "log*.example.test,LOG1.example.test,true",
      "*-a*.example.test,log-a.example.test,true", "log*.example.test,db1.example.test,false",
      "*.example.test,a.b.example.test,false", "log1.*.test,log1.example.test,false", "*,log1,false"})
  void matchesWildcardsOnlyWithinTheFirstLabel(String pattern, String host, boolean expected) {
    assertThat(CertificateHosts.matchesName(pattern, host)).isEqualTo(expected);
  }

  private NodeConfig createConfig(String host, String address) throws IOException {
    TlsFiles files =
        CertificateAuthority.create(directory.resolve("tls"), "test").issueNodeCertificate(1, List.of(host),
            Duration.ofDays(1));
    return NodeConfig.parse(Map.of("cluster-id", "test", "node-id", "1", "nodes", "1@a@" + address, "data-directory",
        directory.toString(), "tls-ca-file", files.caFile().toString(), "tls-certificate-file",
        files.certificateFile().orElseThrow().toString(), "tls-key-file", files.keyFile().orElseThrow().toString()));
  }
}
