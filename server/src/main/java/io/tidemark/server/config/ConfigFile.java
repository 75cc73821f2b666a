package io.tidemark.server.config;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads and writes node settings in the format of {@link Properties}, encoded in UTF-8. */
public final class ConfigFile {
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final long MAX_FILE_BYTES = 1 << 20;

  private ConfigFile() {}

  /**
   * Returns the settings in a file, by their canonical keys.
   *
   * @throws IllegalArgumentException if the file is not text, or a key is unknown or repeated
   */
  public static Map<String, String> readSettings(Path file) throws IOException {
    return readSettings(file, ConfigFile::findNodeKey);
  }

  /** {@code findKey} returns the canonical form of a key, or throws if it is unknown. */
  static Map<String, String> readSettings(Path file, UnaryOperator<String> findKey) throws IOException {
    if (Files.isDirectory(file) || Files.size(file) > MAX_FILE_BYTES) {
      throw new IllegalArgumentException("expected a properties file of at most " + Units.formatSize(MAX_FILE_BYTES));
    }
    String text;
    try {
      text = Files.readString(file);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("the file is not valid UTF-8; save it in that encoding", e);
    }
    // A space after a backslash is invisible, and would end the value instead of continuing it.
    text = text.lines().map(String::stripTrailing).collect(Collectors.joining("\n"));
    Map<String, String> settings = new TreeMap<>();
    // Properties.load lets a repeated key replace the earlier value, so the entries are intercepted.
    new Properties() {
      @Override
      public synchronized @Nullable Object put(Object key, Object value) {
        addSetting(settings, findKey.apply((String) key), (String) value);
        return null;
      }
    }.load(new StringReader(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text));
    return settings;
  }

  /** Replaces the contents of a file with {@code settings}. */
  public static void writeSettings(Path file, Map<String, String> settings) throws IOException {
    var properties = new Properties();
    properties.putAll(settings);
    var text = new StringWriter();
    properties.store(text, null);
    // A colon in a value needs no escape, and addresses are easier to read without one.
    Files.writeString(file, text.toString().replace("\\:", ":"));
  }

  /** Returns {@code settings} with canonical keys and stripped values, or throws {@link IllegalArgumentException}. */
  public static Map<String, String> normalizeSettings(Map<String, String> settings) {
    Map<String, String> result = new TreeMap<>();
    settings.forEach((key, value) -> addSetting(result, findNodeKey(key), value));
    return result;
  }

  private static String findNodeKey(String key) {
    return NodeSetting.findByKey(key).getKey();
  }

  private static void addSetting(Map<String, String> settings, String canonicalKey, String value) {
    String previousValue = settings.put(canonicalKey, value.strip());
    if (previousValue != null) {
      throw new IllegalArgumentException(canonicalKey + " is set twice, to " + Names.quote(previousValue) + " and to "
          + Names.quote(value.strip()) + "; remove one of them");
    }
  }
}
