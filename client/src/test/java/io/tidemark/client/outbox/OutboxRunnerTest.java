package io.tidemark.client.outbox;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboxRunnerTest {
  @Test
  void reconnectsToAStandbyAndEndsAtAPermanentError() {
    SQLException permanent = new SQLException("the table does not exist", "42P01");
    Iterator<SQLException> errors =
        List.of(new SQLException("the database is read-only", "25006"), permanent).iterator();
    OutboxRunner runner = new OutboxRunner(null, "payments", "shop", null);

    assertThatThrownBy(() -> runner.run(() -> {
      throw errors.next();
    })).isSameAs(permanent);
  }
}
