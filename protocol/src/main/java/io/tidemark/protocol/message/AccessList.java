package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Quota;
import io.tidemark.protocol.model.Revocations;
import io.tidemark.protocol.model.TokenInfo;
import java.util.List;
import java.util.Optional;

/**
 * The answer to {@link AccessRequest.ListAccess}.
 *
 * @param identity who the node takes the sender to be
 * @param clusterUuid that of the cluster whose rights these are; empty from a node of release 0.3.0
 * @param revocations those that concern the rights that the sender manages; empty from a node of release 0.3.0
 */
@WireTag(214)
public record AccessList(Identity identity, List<Grant> grants, List<TokenInfo> tokens,
    List<Quota> quotas, String clusterUuid, Optional<Revocations> revocations) implements Response {}
