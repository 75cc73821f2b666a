package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
/** The requests that a browser sends for a page on another origin. The browser test sends them from real pages. */
class OriginGuardTest {
  @RegisterExtension
  static final SharedNode NODE = new SharedNode();

  private static String logName;

  @BeforeAll
  static void createLog() {
    logName = NODE.createLog();
  }

  @ParameterizedTest
  @CsvSource(delimiter = '|', textBlock = """
      rebound.test:7402           | Accept: */*
      127.0.0.1.rebound.test:7402 | Origin: http://127.0.0.1.rebound.test:7402
      127.0.0.1:7402              | Origin: http://other.test
      127.0.0.1:7402              | Origin: http://127.0.0.1:8080
      127.0.0.1:7402              | Origin: null
      127.0.0.1:7402              | Sec-Fetch-Site: cross-site
      127.0.0.1:7402              | Sec-Fetch-Site: same-site
      """)
  void refusesToReadOrChangeForAnotherOrigin(String host, String header) throws IOException {
    for (String request : List.of("GET /metrics", "GET /api/v1/logs", "DELETE /api/v1/logs/" + logName,
        "OPTIONS /api/v1/logs")) {
      assertThat(sendRequest(request, host, header)).startsWith("HTTP/1.1 403").contains("FORBIDDEN_ORIGIN")
          .doesNotContainIgnoringCase("access-control-");
    }
    NODE.getApi().get("logs/" + logName).assertSuccess();
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1:7402", "localhost:9000", "[::1]:7402"})
  void acceptsItsOwnPagesAlsoThroughATunnel(String host) throws IOException {
    assertThat(sendRequest("GET /api/v1/logs", host, "Sec-Fetch-Site: same-origin\nOrigin: http://" + host))
        .startsWith("HTTP/1.1 200");
  }

  @ParameterizedTest
  @CsvSource({"''", "text/plain", "text/plain; application/json", "application/x-www-form-urlencoded",
      "multipart/form-data"})
  void refusesTheMediaTypesOfFormsEvenWithoutAnOriginHeader(String mediaType) {
    NODE.getApi().send("POST", "logs/" + logName + "/records", mediaType, "{}".getBytes(StandardCharsets.UTF_8))
        .assertFailure(415, "UNSUPPORTED_MEDIA_TYPE");

    assertThat(NODE.getApi().get("logs/" + logName + "/records").text()).isEmpty();
  }

  @Test
  void letsALinkOpenTheConsoleButNoFrameAndNoApiPath() throws IOException {
    String link = "Sec-Fetch-Site: cross-site\nSec-Fetch-Dest: document";

    assertThat(sendRequest("GET /", "localhost", link)).startsWith("HTTP/1.1 200").contains("frame-ancestors 'none'");
    assertThat(sendRequest("GET /", "localhost", link.replace("document", "iframe"))).startsWith("HTTP/1.1 403");
    assertThat(sendRequest("GET /api/v1/logs", "localhost", link)).startsWith("HTTP/1.1 403");
  }

  private static String sendRequest(String methodAndPath, String host, String headers) throws IOException {
    return NODE.getNode()
        .exchangeRaw(methodAndPath + " HTTP/1.1\nHost: " + host + "\n" + headers + "\nConnection: close\n\n");
  }
}
