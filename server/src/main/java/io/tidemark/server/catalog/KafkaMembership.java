package io.tidemark.server.catalog;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The members of all Kafka groups. Only the coordinator that started last can change them. Empty before format 4. */
public final class KafkaMembership {
  /** Its encoding is a disk format. */
  public record Image(long coordinatorToken, long sequence, int maxGeneration, List<KafkaMember> members) {}

  private final Map<String, KafkaMember> membersById = new TreeMap<>();
  private long coordinatorToken;
  private long sequence;
  private int maxGeneration;

  /** Returns the token of the coordinator that started last, or 0. */
  public long getCoordinatorToken() {
    return coordinatorToken;
  }

  /** Returns the highest generation that any group has had. */
  public int getMaxGeneration() {
    return maxGeneration;
  }

  public Map<String, KafkaMember> getMembersById() {
    return Collections.unmodifiableMap(membersById);
  }

  void startCoordinator(long token) {
    if (token != coordinatorToken) {
      coordinatorToken = token;
      sequence = 0;
    }
  }

  void applyChange(CatalogRecord.KafkaMembersChanged change) {
    if (change.coordinatorToken() == coordinatorToken && change.sequence() > sequence) {
      sequence = change.sequence();
      maxGeneration = change.maxGeneration();
      change.removedIds().forEach(membersById::remove);
      change.members().forEach(member -> membersById.put(member.memberId(), member));
    }
  }

  Image createImage() {
    return new Image(coordinatorToken, sequence, maxGeneration, List.copyOf(membersById.values()));
  }

  void restoreImage(Image image) {
    coordinatorToken = image.coordinatorToken();
    sequence = image.sequence();
    maxGeneration = image.maxGeneration();
    membersById.clear();
    image.members().forEach(member -> membersById.put(member.memberId(), member));
  }
}
