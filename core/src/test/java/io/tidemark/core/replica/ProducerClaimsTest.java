package io.tidemark.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.LogRequest;
import org.junit.jupiter.api.Test;

class ProducerClaimsTest {
  private static final long PRODUCER_ID = 7;

  private final ProducerClaims claims = new ProducerClaims(3);

  @Test
  void refusesAReplacedClaim() {
    long firstId = claims.issueClaim(PRODUCER_ID, 0);
    long secondId = claims.issueClaim(PRODUCER_ID, 0);
    claims.issueClaim(PRODUCER_ID + 1, 0);

    assertThat(isValid(firstId, Long.MAX_VALUE, 0)).isFalse();
    assertThat(isValid(secondId, Long.MAX_VALUE, 0)).isTrue();
  }

  @Test
  void refusesAClaimBeyondTheAgeThatItsBatchAllows() {
    long claimId = claims.issueClaim(PRODUCER_ID, 100);

    assertThat(isValid(claimId, 50, 150)).isTrue();
    assertThat(isValid(claimId, 50, 151)).isFalse();
  }

  @Test
  void refusesTheClaimOfAnEarlierTerm() {
    claims.issueClaim(PRODUCER_ID, 0);

    assertThat(isValid(new ProducerClaims(2).issueClaim(PRODUCER_ID, 0), Long.MAX_VALUE, 0)).isFalse();
  }

  @Test
  void forgetsTheLeastRecentlyUsedClaim() {
    long claimId = claims.issueClaim(PRODUCER_ID, 0);
    for (int count = 1; count <= ProducerClaims.MAX_CLAIMS; count++) {
      claims.issueClaim(PRODUCER_ID + count, 0);
    }

    assertThat(isValid(claimId, Long.MAX_VALUE, 0)).isFalse();
  }

  private boolean isValid(long claimId, long maxAgeNanos, long nowNanos) {
    return claims.checkClaim(PRODUCER_ID, new LogRequest.ProducerClaim(claimId, maxAgeNanos), nowNanos).isEmpty();
  }
}
