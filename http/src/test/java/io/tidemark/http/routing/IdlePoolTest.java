package io.tidemark.http.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdlePoolTest {
  @Test
  void disposesOfAValueBeyondItsCapacityAfterItsLastUse() {
    List<String> disposed = new ArrayList<>();
    var pool = new IdlePool<String, String>(key -> key, disposed::add, Duration.ofHours(1), 1);
    pool.acquireLease("retained").close();
    var first = pool.acquireLease("excess");
    var second = pool.acquireLease("excess");

    first.close();
    assertThat(disposed).isEmpty();
    second.close();
    assertThat(disposed).containsExactly("excess");
  }
}
