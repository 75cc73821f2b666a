package io.tidemark.server.runtime;

import java.util.HashMap;
import java.util.Map;

/** Selects, for each archive URI, the one log of this node that stores a version of the rights. Thread-safe. */
public final class AccessUploadClaims {
  private record Claim(long version, Object owner) {}

  private final Map<String, Claim> claimsByUri = new HashMap<>();

  /** Returns true unless {@code version} is claimed for {@code uri} already. */
  public synchronized boolean tryClaim(String uri, long version, Object owner) {
    Claim claim = claimsByUri.get(uri);
    if (claim != null && claim.version() == version) {
      return false;
    }
    claimsByUri.put(uri, new Claim(version, owner));
    return true;
  }

  /** Ends the claim on {@code uri} if it is that of {@code owner}. */
  public synchronized void releaseClaim(String uri, Object owner) {
    claimsByUri.computeIfPresent(uri, (_, claim) -> claim.owner().equals(owner) ? null : claim);
  }
}
