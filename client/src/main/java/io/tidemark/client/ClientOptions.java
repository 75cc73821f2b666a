package io.tidemark.client;

import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.record.Compression;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.Network;
import io.tidemark.transport.tls.TlsContext;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The immutable settings of a client. Start from {@link #DEFAULTS} or {@link #builder()}. */
public final class ClientOptions {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(3650);
  private static final int MIN_BUFFER_BYTES = 1 << 10;
  private static final int MAX_BUFFER_BYTES = 1 << 30;

  /** The settings of a client that is given none. */
  public static final ClientOptions DEFAULTS = builder().build();

  private final String clusterId;
  private final String rack;
  private final String actor;
  private final Duration requestTimeout;
  private final Duration appendTimeout;
  private final Duration overloadTimeout;
  private final int appendBufferBytes;
  private final int batchBytes;
  private final int batchesInFlight;
  private final Compression compression;
  private final int readWindowBytes;
  private final boolean usesProxies;
  private final boolean sharesReads;
  private final boolean waitsForQuota;
  private final @Nullable Network network;
  private final Credentials credentials;

  private ClientOptions(Builder builder) {
    clusterId = builder.clusterId;
    rack = builder.rack;
    actor = builder.actor;
    requestTimeout = builder.requestTimeout;
    appendTimeout = builder.appendTimeout;
    overloadTimeout = builder.overloadTimeout;
    appendBufferBytes = builder.appendBufferBytes;
    batchBytes = builder.batchBytes;
    batchesInFlight = builder.batchesInFlight;
    compression = builder.compression;
    readWindowBytes = builder.readWindowBytes;
    usesProxies = builder.usesProxies;
    sharesReads = builder.sharesReads;
    waitsForQuota = builder.waitsForQuota;
    network = builder.network;
    credentials = new Credentials(Optional.ofNullable(builder.tls), builder.token, Optional.empty());
  }

  /** Returns a builder that holds the defaults. */
  public static Builder builder() {
    return new Builder();
  }

  /** See {@link Builder#waitForQuota}. */
  public boolean waitsForQuota() {
    return waitsForQuota;
  }

  /** See {@link Builder#clusterId}. */
  public String getClusterId() {
    return clusterId;
  }

  /** See {@link Builder#rack}. */
  public String getRack() {
    return rack;
  }

  /** See {@link Builder#actor}. */
  public String getActor() {
    return actor;
  }

  /** See {@link Builder#requestTimeout}. */
  public Duration getRequestTimeout() {
    return requestTimeout;
  }

  /** See {@link Builder#appendTimeout}. */
  public Duration getAppendTimeout() {
    return appendTimeout;
  }

  /** See {@link Builder#overloadTimeout}. */
  public Duration getOverloadTimeout() {
    return overloadTimeout;
  }

  /** See {@link Builder#appendBufferBytes}. */
  public int getAppendBufferBytes() {
    return appendBufferBytes;
  }

  /** See {@link Builder#batchBytes}. */
  public int getBatchBytes() {
    return batchBytes;
  }

  /** See {@link Builder#batchesInFlight}. */
  public int getBatchesInFlight() {
    return batchesInFlight;
  }

  /** See {@link Builder#compression}. */
  public Compression getCompression() {
    return compression;
  }

  /** See {@link Builder#readWindowBytes}. */
  public int getReadWindowBytes() {
    return readWindowBytes;
  }

  /** See {@link Builder#useProxies}. */
  public boolean usesProxies() {
    return usesProxies;
  }

  /** See {@link Builder#shareReads}. */
  public boolean sharesReads() {
    return sharesReads;
  }

  /** See {@link Builder#network}. */
  public Optional<Network> getNetwork() {
    return Optional.ofNullable(network);
  }

  /** See {@link Builder#tls} and {@link Builder#token}. */
  public Credentials getCredentials() {
    return credentials;
  }

  /** Collects settings. Each method throws {@link IllegalArgumentException} for a value outside its range. */
  public static final class Builder {
    private String clusterId = "";
    private String rack = "";
    private String actor = System.getProperty("user.name", "unknown");
    private Duration requestTimeout = Duration.ofSeconds(30);
    private Duration appendTimeout = Duration.ofSeconds(30);
    private Duration overloadTimeout = MAX_TIMEOUT;
    private int appendBufferBytes = 32 << 20;
    private int batchBytes = 512 << 10;
    private boolean waitsForQuota = true;
    private int batchesInFlight = 1;
    private Compression compression = Compression.NONE;
    private int readWindowBytes = 8 << 20;
    private boolean usesProxies = true;
    private boolean sharesReads = true;
    private @Nullable Network network;
    private @Nullable TlsContext tls;
    private String token = "";

    private Builder() {}

    /** Sets the {@code cluster-id} of the only nodes to talk to. Default: empty, for that of the bootstrap nodes. */
    public Builder clusterId(String value) {
      clusterId = value.isEmpty() ? value : Names.requireValidName("cluster id", value);
      return this;
    }

    /** Sets the rack whose read proxies and replicas readers prefer. Default: empty, for none. */
    public Builder rack(String value) {
      rack = value.isEmpty() ? value : Names.requireValidName("rack", value);
      return this;
    }

    /** Sets whether readers prefer a read proxy on their host or in their rack to the replicas. Default: true. */
    public Builder useProxies(boolean value) {
      usesProxies = value;
      return this;
    }

    /**
     * Sets whether readers that the network delays may share one copy of a log with other readers of this process.
     * Default: true.
     */
    public Builder shareReads(boolean value) {
      sharesReads = value;
      return this;
    }

    /** Sets who is named in the decision records of the commands, without TLS. Default: the user name. */
    public Builder actor(String value) {
      actor = Names.requireValidText("actor", value);
      return this;
    }

    /** Sets how long a request other than an append is retried. Default: 30 s. */
    public Builder requestTimeout(Duration value) {
      requestTimeout = checkTimeout("requestTimeout", value);
      return this;
    }

    /** Sets how long a session may wait for its next acknowledgement before it fails. Default: 30 s. */
    public Builder appendTimeout(Duration value) {
      appendTimeout = checkTimeout("appendTimeout", value);
      return this;
    }

    /**
     * Sets how long {@code append} may block before it throws {@code OVERLOADED}, which leaves the session usable. The
     * buffer then also admits only what the session's share of the log commits in this time. Default: no limit.
     */
    public Builder overloadTimeout(Duration value) {
      overloadTimeout = checkTimeout("overloadTimeout", value);
      return this;
    }

    /**
     * Sets whether {@link #appendTimeout} starts again while a node delays the session for its user's quota. If so, a
     * quota slows the session down and never fails it. Default: true.
     */
    public Builder waitForQuota(boolean value) {
      waitsForQuota = value;
      return this;
    }

    /** Sets the most unacknowledged bytes per session; {@code append} blocks beyond. Default: 32 MiB. */
    public Builder appendBufferBytes(int value) {
      appendBufferBytes = checkRange("appendBufferBytes", value, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
      return this;
    }

    /** Sets the largest size of a full batch. A larger record is a batch of its own. Default: 512 KiB. */
    public Builder batchBytes(int value) {
      batchBytes = checkRange("batchBytes", value, 1, Limits.MAX_RECORD_BYTES);
      return this;
    }

    /** Sets the unanswered batches from which the next must hold 1 KiB for each batch too many. Default: 1. */
    public Builder batchesInFlight(int value) {
      batchesInFlight = checkRange("batchesInFlight", value, 1, Limits.SESSION_WINDOW_BATCHES);
      return this;
    }

    /**
     * Sets how batches are compressed. They are stored and sent to readers in that form. Default: none, because every
     * reader then pays for decompression; choose LZ4 or ZSTD for text when disk or network bandwidth is the limit
     * (journal/measurements/39-compression.md).
     */
    public Builder compression(Compression value) {
      compression = value;
      return this;
    }

    /** Sets the bytes that a reader receives ahead of the application, at most 64 MiB. Default: 8 MiB. */
    public Builder readWindowBytes(int value) {
      readWindowBytes = checkRange("readWindowBytes", value, MIN_BUFFER_BYTES, Limits.MAX_CREDIT_BYTES);
      return this;
    }

    /**
     * Runs the client on one of the event loops of {@code value}, which the caller closes after the client. Default: a
     * thread per client.
     */
    public Builder network(Network value) {
      network = value;
      return this;
    }

    /** Connects with TLS, and presents the context's certificate if it has one. Default: plaintext. */
    public Builder tls(TlsContext value) {
      tls = value;
      return this;
    }

    /** Sets the token that identifies the client instead of a certificate. It needs {@link #tls}. Default: none. */
    public Builder token(String value) {
      token = value.strip();
      checkRange("the token's length", token.length(), 1, Tokens.MAX_LENGTH);
      return this;
    }

    /** Returns the settings. */
    public ClientOptions build() {
      return new ClientOptions(this);
    }

    private static Duration checkTimeout(String name, Duration value) {
      if (value.isNegative() || value.isZero() || value.compareTo(MAX_TIMEOUT) > 0) {
        throw new IllegalArgumentException(name + "=" + value + " must be positive and at most 3650 days");
      }
      return value;
    }

    private static int checkRange(String name, int value, int minimum, int maximum) {
      if (value < minimum || value > maximum) {
        throw new IllegalArgumentException(name + "=" + value + " is outside [" + minimum + ", " + maximum + "]");
      }
      return value;
    }
  }
}
