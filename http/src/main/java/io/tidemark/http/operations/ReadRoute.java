package io.tidemark.http.operations;

import io.tidemark.api.FilterArguments;
import io.tidemark.api.TextArguments;
import io.tidemark.client.LogReader;
import io.tidemark.client.PartitionBatch;
import io.tidemark.client.PartitionedReader;
import io.tidemark.client.PositionToken;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.TidemarkException;
import io.tidemark.http.routing.Arguments;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.server.quota.TokenBucket;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;

/** {@code tidemark read}: streams records at the pace at which the client takes them. */
public final class ReadRoute {
  /** What a reader receives ahead of its client. */
  public static final int WINDOW_BYTES = 1 << 20;

  /** The buffers of the response and of its JSON generator. */
  private static final int RESPONSE_BUFFER_BYTES = 64 << 10;
  /** Also how long a disconnected follower keeps its subscription. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final MemoryBudget memory;
  private final RecordMemory recordMemory;
  private final Function<Identity, Optional<TokenBucket>> findBucket;

  /** {@code findBucket} has a result only if the call's client does not act for the caller, and so is not limited. */
  public ReadRoute(MemoryBudget memory, RecordMemory recordMemory,
      Function<Identity, Optional<TokenBucket>> findBucket) {
    this.findBucket = findBucket;
    this.recordMemory = recordMemory;
    this.memory = memory;
  }

  public Route getRoute() {
    return Route.of("GET /api/v1/logs/{log}/records", this::streamRecords).withQuery("from", "from_time", "consumer",
        "follow", "limit", "node", "proxy", "local", "base64", "position_token", "force", "key", "key_prefix", "header",
        "shard", "progress");
  }

  private void streamRecords(Call call) throws IOException {
    Arguments arguments = call.getArguments();
    boolean follow = arguments.isSet("follow");
    var lines = new RecordLines(call, recordMemory, arguments.findNumber("limit").orElse(Long.MAX_VALUE));
    ReadOptions options =
        selectStart(arguments).follow(follow).filter(parseFilter(arguments)).local(arguments.isSet("local"))
            .node(arguments.findValue("node", TextArguments::parseNodeId).orElse(0));
    options = arguments.findValue("proxy", Address::parse).map(proxy -> requireListedProxy(call, proxy))
        .map(options::proxy).orElse(options);
    options = TextArguments
        .selectToken(arguments.findValue(ExpectedState.TOKEN, PositionToken::parse), arguments.isSet("force"))
        .map(options::positionToken).orElse(options);
    try (MemoryBudget.Reservation reservation = memory.openReservation(call.getIdentity())) {
      reservation.addBytes(RESPONSE_BUFFER_BYTES);
      try (LogReader reader =
          call.getClient().openReader(call.getLogName(), options, recordMemory.createReadMemory(call.getExchange()))) {
        call.getExchange().getResponseHeaders().set("x-start-offset", reader.getNextOffset())
            .set("x-position-token", reader.getPositionToken().toString());
        if (reader.getPositionToken().getConsumerEpoch() != 0) {
          call.getExchange().getResponseHeaders().set("x-consumer-epoch", reader.getPositionToken().getConsumerEpoch());
        }
        OptionalInt partition = Partitions.findIndex(call.getLogName());
        lines.start();
        lines.writeProgress(reader.getNextOffset(), reader.getPositionToken());
        while (lines.acceptsRecords() && !reader.isAtEnd()) {
          if (follow) {
            lines.flush();
          }
          RecordBatch batch = reader.poll(POLL_TIMEOUT);
          awaitQuota(call, lines, batch);
          long nextOffset = lines.writeRecords(partition, batch, reader.getPositionToken());
          lines.writeProgress(nextOffset, reader.getPositionToken());
        }
      } catch (TidemarkException e) {
        if (!PartitionedRecords.isPartitionedLog(call, e)) {
          throw e;
        }
        streamPartitions(call, options, lines, reservation);
      }
    }
  }

  private void streamPartitions(Call call, ReadOptions options, RecordLines lines, MemoryBudget.Reservation reservation)
      throws IOException {
    reservation.addPartitions(call.getAdmin().getPartitionCount(call.getLogName()));
    try (PartitionedReader reader = call.getClient().openPartitionedReader(call.getLogName(), _ -> options,
        recordMemory.createReadMemory(call.getExchange()))) {
      if (call.getArguments().isSet("progress")) {
        throw new IllegalArgumentException("on a partitioned log, progress needs partition; or join the consumer");
      }
      lines.start();
      while (lines.acceptsRecords() && !reader.isAtEnd()) {
        if (call.getArguments().isSet("follow")) {
          lines.flush();
        }
        if (reader.poll(POLL_TIMEOUT).orElse(null) instanceof PartitionBatch(int partition, RecordBatch batch)) {
          awaitQuota(call, lines, batch);
          lines.writeRecords(OptionalInt.of(partition), batch, reader.getPositionToken(partition));
        }
      }
    }
  }

  private void awaitQuota(Call call, RecordLines lines, RecordBatch batch) throws IOException {
    TokenBucket bucket = findBucket.apply(call.getIdentity()).orElse(null);
    if (bucket == null) {
      return;
    }
    long ticket = bucket.chargeBytes(0);
    for (long delayNanos; (delayNanos = Math.min(bucket.computeDelayNanos(ticket), POLL_TIMEOUT.toNanos())) > 0;) {
      lines.flush();
      if (!call.getExchange().isClientConnected()) {
        throw new ClosedChannelException();
      }
      LockSupport.parkNanos(delayNanos);
      bucket.countThrottledTime(delayNanos);
    }
    bucket.recordTransfer(batch.getSizeBytes());
  }

  /** A caller must not make the node connect to an address of its choice. */
  private static String requireListedProxy(Call call, Address proxy) {
    if (!call.getIdentity().equals(Identity.UNRESTRICTED)) {
      throw new IllegalArgumentException(
          "proxy=" + proxy + " is refused under TLS, where a node connects only to nodes");
    }
    if (call.getClient().getClusterAdmin().listProxies().stream().noneMatch(listed -> listed.address().equals(proxy))) {
      // The list is in memory only, so a node that has just started lacks the running proxies too.
      throw TidemarkException.of(ErrorCode.UNREACHABLE, "proxy=" + proxy
          + " is not listed as a read proxy; retry if it or a node has just started, or see /api/v1/proxies");
    }
    return proxy.toString();
  }

  static RecordFilter parseFilter(Arguments arguments) {
    return FilterArguments.parseFilter(arguments.findText("key"), arguments.findText("key_prefix"),
        arguments.findText("header").stream().toList(), arguments.findText("shard"));
  }

  private static ReadOptions selectStart(Arguments arguments) {
    Optional<Long> fromOffset = arguments.findValue("from", TextArguments::parseStartOffset);
    Optional<Instant> fromTime = arguments.findValue("from_time", TextArguments::parseTime);
    Optional<String> consumerName = arguments.findText("consumer");
    if (Stream.of(fromOffset, fromTime, consumerName).filter(Optional::isPresent).count() > 1) {
      throw new IllegalArgumentException("from, from_time and consumer exclude each other");
    }
    return TextArguments.selectReadStart(fromOffset.orElse(null), fromTime.orElse(null), consumerName.orElse(null));
  }
}
