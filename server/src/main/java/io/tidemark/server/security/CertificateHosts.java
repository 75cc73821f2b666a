package io.tidemark.server.security;

import io.netty.util.NetUtil;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Checks a node's own certificate against its address, as its clients will. */
final class CertificateHosts {
  private static final int DNS_NAME_TYPE = 2;
  private static final int IP_ADDRESS_TYPE = 7;

  private CertificateHosts() {}

  /** Throws if the certificate is not valid for {@code host}. Without DNS names, its common name counts as one. */
  static void requireHost(X509Certificate certificate, String host) throws CertificateException {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    int type = address == null ? DNS_NAME_TYPE : IP_ADDRESS_TYPE;
    List<String> names = CertificateIdentities.listAlternativeNames(certificate, type);
    boolean isValid = address == null
        ? names.stream().anyMatch(name -> matchesName(name, host))
            || names.isEmpty() && matchesName(CertificateIdentities.getCommonName(certificate), host)
        : names.stream().anyMatch(name -> Arrays.equals(NetUtil.createByteArrayFromIpAddressString(name), address));
    if (!isValid) {
      throw new CertificateException("the certificate does not name the node's host " + host + ", so no client would"
          + " accept it; issue it with every name and address of the node");
    }
  }

  /** As in the JDK, an asterisk in the first of several labels matches any part of that label. */
  static boolean matchesName(String pattern, String host) {
    int dotIndex = Math.max(0, pattern.indexOf('.'));
    String firstLabel = Arrays.stream(pattern.substring(0, dotIndex).split("\\*", -1)).map(Pattern::quote)
        .collect(Collectors.joining("[^.]*"));
    return Pattern.compile(firstLabel + Pattern.quote(pattern.substring(dotIndex)), Pattern.CASE_INSENSITIVE)
        .matcher(host).matches();
  }
}
