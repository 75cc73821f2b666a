package io.tidemark.server.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.codec.MessageGenerator;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RequestTableTest {
  private final RequestTable.Builder builder = new RequestTable.Builder();

  static List<Class<? extends Message>> listRequestTypes() {
    return Stream.of(NodeRequest.class, LogRequest.class, StreamControl.class, ProxyRequest.class)
        .flatMap(type -> MessageGenerator.findVariants(type).stream())
        .filter(type -> !ProxyRequest.ReaderCheck.class.isAssignableFrom(type))
        .<Class<? extends Message>>map(type -> type.asSubclass(Message.class)).toList();
  }

  @ParameterizedTest
  @MethodSource("listRequestTypes")
  void requiresExactlyOneHandlerFor(Class<? extends Message> type) {
    addHandlersExcept(type);
    assertThatThrownBy(builder::build).hasMessage("request types [%s] have no handler", type.getSimpleName());

    builder.addUncountedHandler(type, (_, _) -> {});
    Message request = (Message) new MessageGenerator(1).generateValue(type);
    assertThat(builder.build().getRegistration(request).isCounted()).isFalse();

    assertThatThrownBy(() -> builder.addHandler(type, (_, _) -> {}))
        .hasMessage("request type %s already has a handler", type.getSimpleName());
  }

  @Test
  void rejectsAHandlerForAnInterface() {
    assertThatThrownBy(() -> builder.addHandler(LogRequest.class, (_, _) -> {}))
        .hasMessageContaining("LogRequest is not a record");
  }

  @Test
  void submitsANodeRequestWithoutAConnection() {
    addHandlersExcept(NodeRequest.ListMoves.class);
    builder.addNodeHandler(NodeRequest.ListMoves.class, (_, responder) -> responder.respond(Response.DONE));
    List<Response> responses = new ArrayList<>();

    builder.build().submitNodeRequest(new NodeRequest.ListMoves(), (response, _) -> responses.add(response));

    assertThat(responses).containsExactly(Response.DONE);
  }

  private void addHandlersExcept(Class<?> excludedType) {
    listRequestTypes().stream().filter(type -> !type.equals(excludedType))
        .forEach(type -> builder.addHandler(type, (_, _) -> {}));
  }
}
