package io.tidemark.archive;

import io.tidemark.protocol.Names;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * An operator's statement of which instances replace those of a lost cluster. Nothing in the archive tells a successor
 * from a drill, so this class only checks that the named ones have the records. Its methods block.
 */
public final class Succession {
  private static final int MAX_LISTED_INSTANCE_COUNT = 20;

  private final ArchiveReader reader;
  private final InstanceSelector successors;
  private final List<String> successorNames;

  /** Each of {@code successorNames} is the name of an instance, a cluster id or a site name. */
  public Succession(ArchiveReader reader, List<String> successorNames) {
    this.reader = reader;
    this.successorNames = successorNames;
    successors = new InstanceSelector(reader, successorNames);
  }

  /** Returns whether any log, even a drill's, was restored from {@code source} and has stored a manifest. */
  public boolean isRestored(Manifest source) {
    return listOthers(source).stream().flatMap(other -> reader.findRestorePoint(other).stream())
        .anyMatch(point -> point.source().equals(source.keys()));
  }

  /** Returns whether a successor began with records of {@code source}, directly or through other instances. */
  public boolean isAncestor(Manifest source) {
    return listOthers(source).stream().filter(other -> findParent(other).equals(Optional.of(source.keys())))
        .anyMatch(child -> successors.isSelected(child) || isAncestor(child));
  }

  /** Throws {@link IllegalArgumentException} unless a successor that exists has all records of each source. */
  public void requireComplete(List<Manifest> sources) {
    for (Manifest source : sources) {
      if (listCompleteSuccessors(source, sources).isEmpty()) {
        throw new IllegalArgumentException("no log of the successor " + String.join(", ", successorNames)
            + " was restored from instance " + source.keys().instance() + " of log "
            + Names.quote(source.keys().logName()) + " up to its end offset " + source.getRange().endOffset()
            + ", so nothing was retired; restore it there, or pass --force to lose the records that only it holds");
      }
    }
    // A drill can share the cluster id of the real successor.
    List<Manifest> unnamed = sources.stream().flatMap(source -> listCompleteSuccessors(source, sources).stream())
        .filter(successor -> successorNames.contains(successor.keys().getClusterId())).distinct().toList();
    if (unnamed.stream().collect(Collectors.groupingBy(successor -> successor.keys().getClusterId(),
        Collectors.mapping(successor -> successor.access().clusterUuid(), Collectors.toSet()))).values().stream()
        .anyMatch(uuids -> uuids.size() > 1)) {
      throw new IllegalArgumentException("several clusters have the successor's id, so nothing was retired; pass "
          + "--successor with its site or its instances: " + unnamed.stream().limit(MAX_LISTED_INSTANCE_COUNT)
              .map(successors::describeInstance).collect(Collectors.joining(", ")));
    }
  }

  /** An instance that is itself among {@code sources} succeeds none, but can pass the records on. */
  private List<Manifest> listCompleteSuccessors(Manifest source, List<Manifest> sources) {
    return listOthers(source).stream()
        .filter(other -> reader.isRestoredFromEnd(other, source) || reader.isForkedFromEnd(other, source))
        .flatMap(child -> (successors.isSelected(child) && !child.deleted()
            && sources.stream().noneMatch(retired -> retired.keys().equals(child.keys())) ? List.of(child)
                : listCompleteSuccessors(child, sources))
            .stream())
        .toList();
  }

  private Optional<ArchiveKeys> findParent(Manifest manifest) {
    return reader.findPinKey(manifest).flatMap(RestorePoint::parseSource);
  }

  private List<Manifest> listOthers(Manifest source) {
    return successors.listAllManifests(source.keys().logName()).stream()
        .filter(other -> !other.keys().equals(source.keys())).toList();
  }
}
