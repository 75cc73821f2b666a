package io.tidemark.bench.run;

import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.fault.StallableNodes;
import io.tidemark.transport.Credentials;
import java.util.List;
import java.util.Optional;

/**
 * A running cluster, as one process of a benchmark reaches it.
 *
 * @param localNodes its nodes on this machine, for their resource use
 */
public record ExistingCluster(String bootstrap, Credentials credentials, List<LocalNode> localNodes,
    Optional<StallableNodes> stallableNodes) {}
