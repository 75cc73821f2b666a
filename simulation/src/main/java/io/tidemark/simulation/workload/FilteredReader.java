package io.tidemark.simulation.workload;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.simulation.invariant.CommittedLog;
import io.tidemark.simulation.invariant.ConditionsHold;
import io.tidemark.simulation.invariant.InvariantViolation;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Follows the log with a filter, and checks that each scanned range holds exactly its committed matches. */
final class FilteredReader extends Actor implements SubscriptionListener {
  private static final String KEY_PREFIX = ConditionsHold.KEY_PREFIX + "key-1";

  private @Nullable AsyncSubscription subscription;

  FilteredReader(WorkloadContext context) {
    super(context);
  }

  @Override
  void start() {
    subscription = client.getAsyncClient().subscribe(context.log(), SubscriptionSpec.followFrom(context.drawOffset())
        .withFilter(RecordFilter.ALL.withKeyPrefix(KEY_PREFIX.getBytes(StandardCharsets.UTF_8))), this);
  }

  @Override
  public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    List<String> expected = context.getCommittedLog().listRecords().stream()
        .filter(record -> record.offset() >= fromOffset && record.offset() < toOffset
            && new String(record.key(), StandardCharsets.ISO_8859_1).startsWith(KEY_PREFIX))
        .map(FilteredReader::formatRecord).toList();
    List<String> actual = CommittedLog.decodeRecords(batches).stream().map(FilteredReader::formatRecord).toList();
    if (!actual.equals(expected) || toOffset > context.getCommittedLog().getCommitOffset()) {
      throw new InvariantViolation("FiltersAreExact",
          "offsets [" + fromOffset + ", " + toOffset + ") gave " + actual + ", expected " + expected, null);
    }
    Objects.requireNonNull(subscription).returnCredit(batches.readableBytes());
    if (context.isStopped().getAsBoolean() || random.drawChance(0.1)) {
      subscription.close();
      scheduleStep(this::start);
    }
  }

  @Override
  public void onFailure(TidemarkException exception) {
    scheduleStep(this::start);
  }

  private static String formatRecord(CommittedLog.StoredRecord record) {
    return record.offset() + "=" + HexFormat.of().formatHex(record.value());
  }
}
