package io.tidemark.bench.load;

import io.tidemark.bench.group.ProcessGroup;
import io.tidemark.bench.group.RunAbortedException;
import io.tidemark.bench.group.SingleProcess;
import io.tidemark.bench.workload.Workload;
import io.tidemark.protocol.Units;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * The share of a workload that this process runs.
 *
 * @param roles the role of each process of {@code group}
 */
public record Assignment(ProcessGroup group, List<Role> roles) {
  /** The assignment of a process that runs the whole workload. */
  public static final Assignment WHOLE = new Assignment(new SingleProcess(), List.of(Role.BOTH));

  private record Proposal(Role role, Map<String, String> parameters) {}

  /** Exchanges the roles, and throws {@link RunAbortedException} unless the processes together run one workload. */
  public static Assignment exchangeRoles(ProcessGroup group, Role role, Workload workload, LoadOptions options)
      throws IOException, InterruptedException {
    Map<String, String> parameters = new LinkedHashMap<>();
    JsonMapper.shared().valueToTree(workload)
        .forEachEntry((name, value) -> parameters.put("workload (" + name + ")", value.toString()));
    parameters.put("--log-set", new TreeMap<>(options.logSettings()).toString());
    parameters.put("--read-replicas", Integer.toString(options.readReplicaCount()));
    parameters.put("--timeout", Units.formatDuration(options.timeout()));
    List<Proposal> proposals = group.exchangeValues("join", new Proposal(role, parameters), Proposal.class);
    for (int index = 1; index < proposals.size(); index++) {
      for (Map.Entry<String, String> expected : proposals.getFirst().parameters().entrySet()) {
        String actual = proposals.get(index).parameters().get(expected.getKey());
        if (!expected.getValue().equals(actual)) {
          throw new RunAbortedException("process " + index + " has another " + expected.getKey() + " than process 0: "
              + actual + " instead of " + expected.getValue());
        }
      }
    }
    List<Role> roles = proposals.stream().map(Proposal::role).toList();
    if (roles.stream().noneMatch(Role::hasProducers)) {
      throw new RunAbortedException("no process runs the producers: one needs --role producer or --role both");
    }
    if (workload.countReaders() > 0 && roles.stream().noneMatch(Role::hasReaders)) {
      throw new RunAbortedException("no process runs the readers: one needs --role reader or --role both");
    }
    return new Assignment(group, roles);
  }

  /** Returns the process that creates the logs, publishes their snapshots, reads them again and deletes them. */
  int getCoordinatorIndex() {
    return findProcesses(Role::hasProducers).getFirst();
  }

  boolean isCoordinator() {
    return group.getIndex() == getCoordinatorIndex();
  }

  /** Returns the indexes of this process's producers. The processes get similar total rates. */
  List<Integer> selectProducers(Workload workload) {
    List<Integer> processes = findProcesses(Role::hasProducers);
    int rank = processes.indexOf(group.getIndex());
    List<Integer> producers = IntStream.range(0, workload.producers().count()).boxed().toList();
    return rank < 0 ? List.of() : workload.producers().divideByWeight(producers, processes.size()).get(rank);
  }

  /** Returns the indexes of this process's readers, counted through all groups. */
  List<Integer> selectReaders(Workload workload) {
    List<Integer> processes = findProcesses(Role::hasReaders);
    return IntStream.range(0, workload.countReaders())
        .filter(index -> processes.get(index % processes.size()) == group.getIndex()).boxed().toList();
  }

  private List<Integer> findProcesses(Predicate<Role> condition) {
    return IntStream.range(0, roles.size()).filter(index -> condition.test(roles.get(index))).boxed().toList();
  }
}
