package io.tidemark.protocol.model;

import java.util.Optional;

/**
 * The current session of a name.
 *
 * @param sessionId changes whenever the name is opened
 * @param owner the actor that last opened the name, or empty if that was before format 3
 * @param open false once its holder has closed it; a holder that has crashed leaves it open
 * @param lastNumber the highest record number stored under the name
 * @param lastArchivedNumber a number up to which the log's archive has all of the name's records, so that they survive
 *        the loss of the cluster. Under load it lags by about two uploads, and nodes may report different values
 */
public record SessionInfo(String name, long sessionId, String owner, boolean open, Optional<Long> lastNumber,
    Optional<Long> lastArchivedNumber) {}
