package io.tidemark.protocol.model;

import io.tidemark.protocol.Names;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The host and TCP port of a node. */
public record Address(String host, int port) {
  private static final Pattern HOST_AND_PORT = Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9._-]+)):(\\d{1,5})");

  public Address {
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("port " + port + " of host " + Names.quote(host) + " is outside [1, 65535]");
    }
  }

  /** Parses {@code HOST:PORT} or {@code [IPV6]:PORT}, or throws {@link IllegalArgumentException}. */
  public static Address parse(String text) {
    Matcher matcher = HOST_AND_PORT.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("address " + Names.quote(text) + " is not of the form HOST:PORT");
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return new Address(host, Integer.parseInt(matcher.group(3)));
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
