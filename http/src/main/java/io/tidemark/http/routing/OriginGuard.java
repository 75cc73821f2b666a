package io.tidemark.http.routing;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import io.tidemark.http.exchange.Exchange;
import io.tidemark.http.exchange.HttpFailure;
import io.tidemark.protocol.Names;
import java.util.regex.Pattern;

/**
 * Keeps a web page on another origin from using a browser's access to the listener. Three checks overlap: the Host
 * header, against DNS rebinding; the browser's own statement of the origin; and, in {@link Router}, content types that
 * a page cannot send without a preflight request, which is never granted.
 */
public final class OriginGuard {
  private static final Pattern PORT_SUFFIX = Pattern.compile(":\\d+$");
  private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
      + "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
      + "require-trusted-types-for 'script'";

  private final String advertisedHost;
  private final boolean tls;

  /** With {@code tls} every host name is accepted, because the browser has checked it against the certificate. */
  public OriginGuard(String advertisedHost, boolean tls) {
    this.advertisedHost = advertisedHost;
    this.tls = tls;
  }

  /** Throws {@link HttpFailure} unless the request is from a program or from a page of this listener. */
  void checkRequest(Exchange exchange) {
    exchange.getResponseHeaders().set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set("x-content-type-options", "nosniff").set("cross-origin-resource-policy", "same-origin")
        .set("cross-origin-opener-policy", "same-origin").set(HttpHeaderNames.CACHE_CONTROL, "no-store");
    HttpHeaders headers = exchange.getRequest().headers();
    String host = headers.get(HttpHeaderNames.HOST, "");
    if (!tls && !isOwnHost(PORT_SUFFIX.matcher(host).replaceFirst(""))) {
      throw createRefusal("Host " + Names.quote(host) + " is not this node; use an IP address, localhost or "
          + advertisedHost);
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null && !origin.equalsIgnoreCase((tls ? "https://" : "http://") + host)) {
      throw createRefusal("a page from Origin " + Names.quote(origin) + " may not use this node");
    }
    // A link from elsewhere, such as an alert, may open the console. The linking page cannot read it.
    boolean opensConsole = exchange.getRequest().uri().equals("/") && "document".equals(headers.get("sec-fetch-dest"));
    String site = headers.get("sec-fetch-site", "none");
    if (!site.equals("none") && !site.equals("same-origin") && !opensConsole) {
      throw createRefusal(
          "a page from another origin (Sec-Fetch-Site " + Names.quote(site) + ") may not use this node");
    }
  }

  /** Rebinding needs a name whose DNS records another party controls, so an IP address is safe. */
  private boolean isOwnHost(String host) {
    return host.equalsIgnoreCase(advertisedHost) || host.equalsIgnoreCase("localhost")
        || NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  private static HttpFailure createRefusal(String message) {
    return new HttpFailure(HttpResponseStatus.FORBIDDEN, "FORBIDDEN_ORIGIN", message);
  }
}
