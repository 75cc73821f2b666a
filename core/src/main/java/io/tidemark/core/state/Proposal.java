package io.tidemark.core.state;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.retention.LeaderCommand;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.RecordBatches;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

    public int getRecordCount() {
      return RecordBatches.getRecordCount(bytes, bytes.readerIndex());
    }
  }

  /** An encoded command for an entry of {@code type}. {@code request} is null unless a client has asked for it. */
  record Control(LogRequest.@Nullable Control request, EntryType type, byte[] payload,
      Consumer<Response> onResponse) implements Proposal {
    /** Proposes a client's command. */
    public static Control ofRequest(LogRequest.Control request, Consumer<Response> onResponse) {
      return new Control(request, EntryType.CLIENT_COMMAND, LogState.CONTROL_CODEC.encode(request), onResponse);
    }

    /** Proposes the leader's {@code command}, in place of {@code request} unless that is null. */
    public static Control ofLeaderCommand(LogRequest.@Nullable Control request, LeaderCommand command,
        Consumer<Response> onResponse) {
      return new Control(request, EntryType.LEADER_COMMAND, RetentionState.encodeLeaderCommand(command), onResponse);
    }

    @Override
    public int getSize() {
      return payload.length;
    }
  }
}
