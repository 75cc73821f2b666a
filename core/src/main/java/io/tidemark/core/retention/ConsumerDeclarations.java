package io.tidemark.core.retention;

import io.tidemark.protocol.model.ConsumerDeclaration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The consumers of a whole partitioned log. Partition 0 has the original, and each later partition a copy from
 * before its last cut. A declaration is pending, and holds the floor, until the consumer is registered or evicted here.
 */
final class ConsumerDeclarations {
  /** The stored form. {@code evictedNames} are those that this partition has evicted since their declaration. */
  record Image(List<ConsumerDeclaration> declarations, List<String> evictedNames) {
    static final Image EMPTY = new Image(List.of(), List.of());
  }

  private final NavigableMap<String, ConsumerDeclaration> declarationsByName = new TreeMap<>();
  private final Set<String> evictedNames;

  ConsumerDeclarations(Image image) {
    image.declarations().forEach(declaration -> declarationsByName.put(declaration.name(), declaration));
    evictedNames = new TreeSet<>(image.evictedNames());
  }

  Image createImage() {
    return new Image(listDeclarations(), List.copyOf(evictedNames));
  }

  List<ConsumerDeclaration> listDeclarations() {
    return List.copyOf(declarationsByName.values());
  }

  boolean containsName(String name) {
    return declarationsByName.containsKey(name);
  }

  int getCount() {
    return declarationsByName.size();
  }

  void putDeclaration(ConsumerDeclaration declaration) {
    if (!declaration.equals(declarationsByName.put(declaration.name(), declaration))) {
      evictedNames.remove(declaration.name());
    }
  }

  void removeDeclaration(String name) {
    declarationsByName.remove(name);
    evictedNames.remove(name);
  }

  void replaceDeclarations(List<ConsumerDeclaration> declarations) {
    Set<String> names = declarations.stream().map(ConsumerDeclaration::name).collect(Collectors.toSet());
    declarationsByName.keySet().retainAll(names);
    evictedNames.retainAll(names);
    declarations.forEach(this::putDeclaration);
  }

  void recordEviction(String name) {
    if (containsName(name)) {
      evictedNames.add(name);
    }
  }

  /** Returns, for each pending declaration, the consumer that a registration at {@code floorOffset} would create. */
  Stream<ConsumerRecord> streamPending(Map<String, ConsumerRecord> consumers, long floorOffset) {
    return selectPending(declarationsByName.values().stream(), consumers, floorOffset);
  }

  Optional<ConsumerRecord> findPending(String name, Map<String, ConsumerRecord> consumers, long floorOffset) {
    return selectPending(Stream.ofNullable(declarationsByName.get(name)), consumers, floorOffset).findFirst();
  }

  private Stream<ConsumerRecord> selectPending(Stream<ConsumerDeclaration> candidates,
      Map<String, ConsumerRecord> consumers, long floorOffset) {
    var start = new ConsumerRecord.Progress(floorOffset, floorOffset, 0);
    return candidates
        .filter(declaration -> !evictedNames.contains(declaration.name())
            && Optional.ofNullable(consumers.get(declaration.name())).filter(ConsumerRecord::isRegistered).isEmpty())
        .map(declaration -> new ConsumerRecord(declaration.name(), 0, declaration.evictable(),
            declaration.snapshotKind(), "", 0, start, start, start, Optional.empty(), 0, Optional.empty(),
            Optional.empty(), declaration.filter()));
  }
}
