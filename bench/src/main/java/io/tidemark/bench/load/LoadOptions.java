package io.tidemark.bench.load;

import io.tidemark.transport.Credentials;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Where and how a workload runs.
 *
 * @param logPrefix the logs are named {@code logPrefix-0} and so on, and must not exist
 * @param timeout the limit for one request, and for the backlog of appends and reads to drain after the load
 * @param readEveryReplica whether the final read covers each replica, which must then all be running, or any one
 * @param notices receives warnings and the first violations of each kind, from any thread
 */
public record LoadOptions(String bootstrap, Credentials credentials, String logPrefix, Map<String, String> logSettings,
    Duration timeout, boolean readEveryReplica, Consumer<String> notices, int readReplicaCount) {

  /** Creates the options of a run without read replicas. */
  public LoadOptions(String bootstrap, Credentials credentials, String logPrefix, Map<String, String> logSettings,
      Duration timeout, boolean readEveryReplica, Consumer<String> notices) {
    this(bootstrap, credentials, logPrefix, logSettings, timeout, readEveryReplica, notices, 0);
  }
}
