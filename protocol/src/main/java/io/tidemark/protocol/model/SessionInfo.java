package io.tidemark.protocol.model;

import java.util.Optional;

/**
 * The current session of a name.
 *
 * @param sessionId changes whenever the name is opened
 * @param owner the actor that last opened the name, or empty if that was before format 3
 * @param open false once its holder has closed it; a holder that has crashed leaves it open
 * @param lastNumber the highest record number stored under the name
 */
public record SessionInfo(String name, long sessionId, String owner, boolean open, Optional<Long> lastNumber) {}
