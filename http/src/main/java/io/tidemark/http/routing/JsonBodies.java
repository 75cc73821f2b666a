package io.tidemark.http.routing;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Decodes JSON bodies. The parser's own decoder would replace invalid UTF-16, and so alter what was sent. */
public final class JsonBodies {
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private JsonBodies() {}

  /** Returns the text of a body in UTF-8 or UTF-16. Invalid bytes cause a {@link CharacterCodingException}. */
  public static Reader openReader(InputStream body) throws IOException {
    var input = new PushbackInputStream(body, 2);
    byte[] prefix = input.readNBytes(2);
    input.unread(prefix);
    var reader = new BufferedReader(new InputStreamReader(input, detectCharset(prefix).newDecoder()));
    reader.mark(1);
    if (reader.read() != BYTE_ORDER_MARK) {
      reader.reset();
    }
    return reader;
  }

  /** JSON begins with an ASCII character, which has one zero byte in UTF-16. */
  private static Charset detectCharset(byte[] prefix) {
    String hex = HexFormat.of().formatHex(prefix);
    if (hex.equals("feff") || hex.startsWith("00")) {
      return StandardCharsets.UTF_16BE;
    }
    return hex.equals("fffe") || hex.endsWith("00") ? StandardCharsets.UTF_16LE : StandardCharsets.UTF_8;
  }
}
