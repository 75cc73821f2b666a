package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.fault.TemporaryCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Like {@link ProcessFaultsIT}, with a log whose disks keep half a second of records. */
@Tag("long")
class ArchiveFaultsIT {
  @Test
  void keepsEveryPromiseWhileReadersCrossIntoTheArchive(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    ProcessFaultsIT.checkRun(directory,
        new ClusterOptions(5, 3, TemporaryCluster.findFreeBasePort(5),
            Map.of("archive-roots", directory.resolve("archive").toUri().toString())),
        1, List.of(FaultKind.KILL_ALL, FaultKind.PAUSE_LEADER, FaultKind.PARTITION_MINORITY, FaultKind.EMPTY_DISK));
  }
}
