package io.tidemark.protocol;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;

/** Creates and hashes access tokens. A token has 256 random bits, so its hash needs neither salt nor stretching. */
public final class Tokens {
  /** The longest token that a client sends. */
  public static final int MAX_LENGTH = 256;
  private static final String PREFIX = "tmk_";
  private static final int SECRET_BYTES = 32;
  private static final int ID_LENGTH = 16;

  private Tokens() {}

  /** Returns a new token. */
  public static String generateToken() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
  }

  /** Returns the SHA-256 of a token in lowercase hexadecimal, which is all that the cluster stores. */
  public static String computeHash(String token) {
    return HexFormat.of().formatHex(Checksums.createSha256().digest(token.getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns the public id of the token with this hash. */
  public static String getTokenId(String hash) {
    return hash.substring(0, ID_LENGTH);
  }
}
