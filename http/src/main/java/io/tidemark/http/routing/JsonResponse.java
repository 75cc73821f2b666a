package io.tidemark.http.routing;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.http.exchange.Exchange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;

/** A response that consists of JSON values, each on one line. */
public final class JsonResponse {
  private static final JsonFactory FACTORY = JsonFactory.builder().rootValueSeparator("")
      .disable(StreamWriteFeature.FLUSH_PASSED_TO_STREAM).build();

  private final OutputStream body;
  private final JsonGenerator generator;

  JsonResponse(Exchange exchange, HttpResponseStatus status, String mediaType) {
    body = exchange.startResponse(status, mediaType);
    generator = FACTORY.createGenerator(ObjectWriteContext.empty(), body);
  }

  static void sendValue(Exchange exchange, HttpResponseStatus status, Consumer<JsonGenerator> writer) {
    var response = new JsonResponse(exchange, status, MediaTypes.JSON);
    response.writeLine(writer);
    response.close();
  }

  /** Writes the one value that {@code writer} generates. */
  public void writeLine(Consumer<JsonGenerator> writer) {
    writer.accept(generator);
    generator.writeRaw('\n');
  }

  /** Sends the lines that have been written. */
  public void flush() throws IOException {
    generator.flush();
    body.flush();
  }

  void close() {
    generator.close();
  }
}
