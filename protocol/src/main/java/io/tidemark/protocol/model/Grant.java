package io.tidemark.protocol.model;

import io.tidemark.protocol.Names;
import java.util.function.Consumer;

/**
 * One right of one user. A pattern is a name, or a prefix followed by {@link #WILDCARD}.
 *
 * @param consumerPattern the consumers that a {@link Right#CHECKPOINT} grant covers; empty for other rights
 */
public record Grant(String user, Right right, String logPattern, String consumerPattern) {
  /** Ends a pattern that matches by prefix. By itself it matches every name. */
  public static final String WILDCARD = "*";

  /** Creates a grant of a right other than {@link Right#CHECKPOINT}. */
  public Grant(String user, Right right, String logPattern) {
    this(user, right, logPattern, "");
  }

  /** Returns whether {@code pattern} matches a name, or every name that another pattern matches. */
  public static boolean matchesPattern(String pattern, String nameOrPattern) {
    return pattern.endsWith(WILDCARD)
        ? nameOrPattern.regionMatches(0, pattern, 0, pattern.length() - 1)
        : pattern.equals(nameOrPattern);
  }

  /** Returns whether this grant allows everything that {@code other} allows. */
  public boolean coversGrant(Grant other) {
    return user.equals(other.user) && right == other.right && matchesPattern(logPattern, other.logPattern)
        && matchesPattern(consumerPattern, other.consumerPattern);
  }

  /** Returns whether some operation is allowed by both this grant and {@code other}. */
  public boolean overlapsGrant(Grant other) {
    return user.equals(other.user) && right == other.right && overlapsPattern(logPattern, other.logPattern)
        && overlapsPattern(consumerPattern, other.consumerPattern);
  }

  private static boolean overlapsPattern(String first, String second) {
    return matchesPattern(first, second) || matchesPattern(second, first);
  }

  /**
   * Returns this grant if its names and patterns are valid.
   *
   * @throws IllegalArgumentException otherwise
   */
  public Grant requireValid() {
    Names.requireValidName("user name", user);
    requireValidPattern(logPattern, name -> Names.requireValidLogName("log name or prefix", name));
    if ((right == Right.CHECKPOINT) == consumerPattern.isEmpty()) {
      throw new IllegalArgumentException(right == Right.CHECKPOINT
          ? "the right 'checkpoint' is granted per consumer; give a consumer name, or '*' for all consumers"
          : "the right '" + right.getKey() + "' takes no consumer, but got " + Names.quote(consumerPattern));
    }
    if (right == Right.CHECKPOINT) {
      requireValidPattern(consumerPattern, name -> Names.requireValidName("consumer name or prefix", name));
    }
    return this;
  }

  private static void requireValidPattern(String pattern, Consumer<String> requireValidName) {
    if (!pattern.equals(WILDCARD)) {
      requireValidName.accept(pattern.endsWith(WILDCARD) ? pattern.substring(0, pattern.length() - 1) : pattern);
    }
  }
}
