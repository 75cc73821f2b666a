package io.tidemark.core.log;

import io.tidemark.protocol.model.LogPosition;

/**
 * What an active replica has reported as durable, kept outside its disk for one boot of the host. A restarted replica
 * whose disk holds all of it has forgotten no promise.
 *
 * @param commit a position that is committed and not beyond {@code durable}
 */
public record Witness(long term, boolean voted, LogPosition durable, LogPosition commit) {}
