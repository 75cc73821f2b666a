package io.tidemark.protocol;

import java.util.regex.Pattern;

/** Validates the names and texts that users supply. */
public final class Names {
  private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");
  private static final Pattern VALID_LOG_NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._-]*");
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\u2028\\u2029]");
  private static final int MAX_QUOTED_LENGTH = 256;

  private Names() {}

  /**
   * Returns {@code name} if it is valid for a session, consumer, rack or snapshot kind.
   *
   * @param role what the name is for, such as "consumer name"
   * @throws IllegalArgumentException otherwise
   */
  public static String requireValidName(String role, String name) {
    if (!isValidName(name)) {
      throw createNameException(role, name, "");
    }
    return name;
  }

  /** Like {@link #requireValidName}. A log's name may also begin with '_', as the topics of many Kafka tools do. */
  public static String requireValidLogName(String role, String name) {
    if (!isValidLogName(name)) {
      throw createNameException(role, name, ", or with '_'");
    }
    return name;
  }

  /** Returns whether {@link #requireValidName} accepts {@code name}. */
  public static boolean isValidName(String name) {
    return name.length() <= Limits.MAX_NAME_LENGTH && VALID_NAME.matcher(name).matches();
  }

  /** Returns whether {@link #requireValidLogName} accepts {@code name}. */
  public static boolean isValidLogName(String name) {
    return name.length() <= Limits.MAX_NAME_LENGTH && VALID_LOG_NAME.matcher(name).matches();
  }

  /**
   * Returns {@code text} if it is one line of limited length.
   *
   * @throws IllegalArgumentException otherwise
   */
  public static String requireValidText(String role, String text) {
    if (text.length() > Limits.MAX_TEXT_LENGTH || CONTROL_CHARACTER.matcher(text).find()) {
      throw new IllegalArgumentException(role + " " + quote(text) + " is invalid: use at most "
          + Limits.MAX_TEXT_LENGTH + " characters and no control characters");
    }
    return requireEncodable(role, text);
  }

  /**
   * Returns {@code text} if UTF-8 can represent it. {@link String#getBytes} would replace an unpaired surrogate.
   *
   * @throws IllegalArgumentException otherwise
   */
  public static String requireEncodable(String role, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index)) && Character.isBmpCodePoint(text.codePointAt(index++))) {
        throw new IllegalArgumentException(role + " has an unpaired surrogate at index " + (index - 1));
      }
    }
    return text;
  }

  /** Quotes unvalidated text for an error message or a log line. */
  public static String quote(String text) {
    String prefix = text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return "'" + CONTROL_CHARACTER.matcher(prefix).replaceAll("?") + "'";
  }

  private static IllegalArgumentException createNameException(String role, String name, String otherStart) {
    return new IllegalArgumentException(role + " " + quote(name) + " is invalid: use 1 to " + Limits.MAX_NAME_LENGTH
        + " ASCII letters, digits, '.', '_' or '-', starting with a letter or digit" + otherStart);
  }
}
