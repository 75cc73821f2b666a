package io.tidemark.cli.security;

import io.tidemark.api.JsonObject;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.Table;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code tidemark certificate}. */
@Command(name = "certificate", description = "Create a certificate authority and the certificates of nodes and users.",
    subcommands = {CertificateCommands.Init.class, CertificateCommands.Issue.class})
public final class CertificateCommands {
  private CertificateCommands() {}

  private static List<String> parseHosts(String text) {
    return Arrays.stream(text.split(",", -1)).map(String::strip).map(CertificateAuthority::requireValidHost).toList();
  }

  record ProxyEntry(String name, List<String> hosts) {}

  static final class ProxyEntryConverter implements ITypeConverter<ProxyEntry> {
    @Override
    public ProxyEntry convert(String text) {
      String[] nameAndHosts = text.split("@", 2);
      if (nameAndHosts.length < 2) {
        throw new TypeConversionException(Names.quote(text) + " is not of the form NAME@HOST,...");
      }
      return new ProxyEntry(Names.requireValidName("proxy name", nameAndHosts[0].strip()), parseHosts(nameAndHosts[1]));
    }
  }

  /** A command that issues certificates. It works on files only. */
  abstract static class IssuingCommand extends BaseCommand {
    private static final Pattern NODE_ENTRY = Pattern.compile("([1-9]\\d{0,8})\\s*@(.+)");

    @Option(names = "--directory", required = true, paramLabel = "DIRECTORY",
        description = "The directory of the authority and of the certificates.")
    Path directory;

    @Option(names = "--node", paramLabel = "ID@HOST,...",
        description = "A node, with every name or address by which it is reached. Repeatable.")
    List<String> nodeEntries = new ArrayList<>();

    @Option(names = "--proxy", paramLabel = "NAME@HOST,...", converter = ProxyEntryConverter.class,
        description = "A read proxy, with every name or address by which it is reached. Repeatable.")
    List<ProxyEntry> proxyEntries = new ArrayList<>();

    @Option(names = "--user", paramLabel = "NAME", converter = Converters.NameConverter.class,
        description = "A user. Repeatable.")
    List<String> users = new ArrayList<>();

    @Option(names = "--valid-for", paramLabel = "DURATION", converter = Converters.TimeoutConverter.class,
        description = "When the certificates expire. Default: 365d.")
    Duration validity = CertificateAuthority.DEFAULT_VALIDITY;

    final Map<Integer, List<String>> parseNodes() {
      Map<Integer, List<String>> hostsByNode = new TreeMap<>();
      for (String entry : nodeEntries) {
        Matcher matcher = NODE_ENTRY.matcher(entry.strip());
        if (!matcher.matches()) {
          throw createUsageError("--node " + Names.quote(entry) + " is not of the form ID@HOST,...");
        }
        List<String> hosts = parseHosts(matcher.group(2));
        if (hostsByNode.put(Integer.valueOf(matcher.group(1)), hosts) != null) {
          throw createUsageError("node " + matcher.group(1) + " is given twice; separate its hosts with commas");
        }
      }
      return hostsByNode;
    }

    final void issueCertificates(CertificateAuthority authority, Map<Integer, List<String>> hostsByNode,
        List<String> userNames) throws IOException {
      List<IssuedCertificate> issued = new ArrayList<>();
      for (Map.Entry<Integer, List<String>> node : hostsByNode.entrySet()) {
        issued.add(IssuedCertificate.of(Identity.ofNode(node.getKey()),
            authority.issueNodeCertificate(node.getKey(), node.getValue(), validity)));
      }
      for (ProxyEntry proxy : proxyEntries) {
        issued.add(IssuedCertificate.of(Identity.ofProxy(proxy.name()),
            authority.issueProxyCertificate(proxy.name(), proxy.hosts(), validity)));
      }
      for (String user : userNames) {
        issued.add(IssuedCertificate.of(Identity.ofUser(user), authority.issueUserCertificate(user, validity)));
      }
      getOutput().printList(issued, JsonObject::fromRecord, new Table("IDENTITY", "CA", "CERTIFICATE", "KEY"),
          (table, item) -> table.addRow(item.identity(), item.caFile(), item.certificateFile(), item.keyFile()));
    }
  }

  /** One row of the output. */
  public record IssuedCertificate(String identity, String caFile, String certificateFile, String keyFile) {
    static IssuedCertificate of(Identity identity, TlsFiles files) {
      return new IssuedCertificate(identity.getActor(), files.caFile().toString(),
          files.certificateFile().orElseThrow().toString(), files.keyFile().orElseThrow().toString());
    }
  }

  @Command(name = "init", description = "Create an authority, a certificate for each node, and one for the user admin.")
  static final class Init extends IssuingCommand {
    private static final String ADMIN_USER = "admin";

    @Option(names = "--cluster-id", required = true, paramLabel = "ID", converter = Converters.NameConverter.class,
        description = "The nodes' setting cluster-id. The certificates are valid in that cluster only.")
    private String clusterId;

    @Override
    protected void run() throws IOException {
      Map<Integer, List<String>> hostsByNode = parseNodes();
      if (hostsByNode.isEmpty()) {
        throw createUsageError("Missing required option: '--node=ID@HOST,...'");
      }
      issueCertificates(CertificateAuthority.create(directory, clusterId), hostsByNode,
          Stream.concat(Stream.of(ADMIN_USER), users.stream()).distinct().toList());
      if (!getOutput().isJson()) {
        getOutput().printLine("""

            Copy ca.pem, node-ID.pem and node-ID.key to each node, and add to its configuration:
              tls-ca-file=ca.pem
              tls-certificate-file=node-ID.pem
              tls-key-file=node-ID.key
              admin-users=%s
            Keep ca.key off the nodes: whoever has it can issue any identity.""".formatted(ADMIN_USER));
      }
    }
  }

  @Command(name = "issue", description = "Issue or renew certificates. Processes reload replaced files by themselves.")
  static final class Issue extends IssuingCommand {
    @Override
    protected void run() throws IOException {
      if (nodeEntries.isEmpty() && users.isEmpty() && proxyEntries.isEmpty()) {
        throw createUsageError("give at least one --node or --user or --proxy");
      }
      issueCertificates(CertificateAuthority.open(directory), parseNodes(), users);
    }
  }
}
