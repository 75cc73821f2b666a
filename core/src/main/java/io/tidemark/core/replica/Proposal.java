package io.tidemark.core.replica;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.RecordBatches;
import java.util.function.Consumer;

/** A request that waits for its place in the log. Its callback is called exactly once. */
public sealed interface Proposal {
  Consumer<Response> onResponse();

  int getSize();

  /** A validated record batch. The proposal owns one reference to {@code bytes}. */
  record Batch(LogRequest.Append append, ByteBuf bytes, int largestRecordBytes, Consumer<Response> onResponse)
      implements
        Proposal {
    @Override
    public int getSize() {
      return bytes.readableBytes();
    }

    int getRecordCount() {
      return RecordBatches.getRecordCount(bytes, bytes.readerIndex());
    }
  }

  /** An encoded command. */
  record Control(EntryType type, byte[] payload, Consumer<Response> onResponse) implements Proposal {
    /** Proposes a client's command. */
    public static Control ofRequest(LogRequest.Control request, Consumer<Response> onResponse) {
      return new Control(EntryType.CLIENT_COMMAND, LogState.CONTROL_CODEC.encode(request), onResponse);
    }

    @Override
    public int getSize() {
      return payload.length;
    }
  }
}
