package io.tidemark.core.replica;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import java.util.LinkedHashMap;
import java.util.Optional;

/**
 * The latest claim on each Kafka producer during one term of leadership. A batch that names another claim is refused,
 * so a listener can fence the attempts that are still in transit. Losing a claim only causes a refusal, so none is
 * replicated.
 */
final class ProducerClaims {
  static final int MAX_CLAIMS = 4096;

  private record Claim(long claimId, long issueNanos) {}

  /** Least recently used first. */
  private final LinkedHashMap<Long, Claim> claimsByProducerId = new LinkedHashMap<>(16, 0.75f, true);
  private long lastClaimId;

  ProducerClaims(long term) {
    lastClaimId = term << Integer.SIZE;
  }

  /** Replaces the producer's claim, and returns the new id. */
  long issueClaim(long producerId, long nowNanos) {
    claimsByProducerId.put(producerId, new Claim(++lastClaimId, nowNanos));
    if (claimsByProducerId.size() > MAX_CLAIMS) {
      claimsByProducerId.pollFirstEntry();
    }
    return lastClaimId;
  }

  /** Returns a failure unless {@code expected} is the producer's latest claim, and within its maximum age. */
  Optional<Failure> checkClaim(long producerId, LogRequest.ProducerClaim expected, long nowNanos) {
    Claim claim = claimsByProducerId.get(producerId);
    return claim != null && claim.claimId() == expected.claimId()
        && nowNanos - claim.issueNanos() <= expected.maxAgeNanos()
            ? Optional.empty()
            : Optional.of(Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "claim " + expected.claimId() + " on producer "
                + producerId + " is replaced or expired, so the batch was not stored; retry it"));
  }
}
