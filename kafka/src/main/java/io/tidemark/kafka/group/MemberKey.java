package io.tidemark.kafka.group;

import io.tidemark.kafka.wire.Request;
import org.jspecify.annotations.Nullable;

/** How a request names a member and the generation that it believes to be current. */
record MemberKey(String groupId, int generation, String memberId, @Nullable String instanceId) {
  /** Reads the fields with which SyncGroup, Heartbeat and OffsetCommit begin. */
  static MemberKey parse(Request request, int firstVersionWithInstanceId) {
    return new MemberKey(GroupIds.toConsumerName(request.readString()), request.readInt(), request.readString(),
        request.getVersion() >= firstVersionWithInstanceId ? request.readNullableString() : null);
  }
}
