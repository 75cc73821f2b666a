package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Samples processes and directories. Writes samples.csv, and class histograms that show which objects leak. */
final class ResourceSampler {
  private static final String JCMD = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();

  private final Path outputDirectory;
  private final Map<String, ResourceSeries> seriesByName = new LinkedHashMap<>();
  private final Map<String, Long> pidByProcessName = new HashMap<>();

  ResourceSampler(Path outputDirectory) {
    this.outputDirectory = outputDirectory;
  }

  /** Throws if the process has been restarted since its first sample. */
  void sampleProcess(int round, LocalProcess process) throws IOException {
    String name = process.getName();
    long pid = process.findProcess().orElseThrow(() -> new IOException(name + " is not running")).pid();
    if (pidByProcessName.computeIfAbsent(name, _ -> pid) != pid) {
      throw new IOException(name + " has exited and was restarted; see its log");
    }
    // The histogram starts with a full collection.
    String histogram = LoopDisk.runCommand(JCMD, Long.toString(pid), "GC.class_histogram");
    String nativeMemory = LoopDisk.runCommand(JCMD, Long.toString(pid), "VM.native_memory", "summary", "scale=KB");
    Files.writeString(Files.createDirectories(outputDirectory.resolve("memory"))
        .resolve("%s-round-%03d.txt".formatted(name.replace(' ', '-'), round)), nativeMemory + "\n" + histogram);
    Path processDirectory = Path.of("/proc", Long.toString(pid));
    String status = Files.readString(processDirectory.resolve("status"));
    addSample(round, name, Resource.HEAP_BYTES, parseNumber(histogram, "Total +\\d+ +(\\d+)"));
    addSample(round, name, Resource.DIRECT_BYTES, parseNumber(nativeMemory, "Other \\(reserved=(\\d+)KB") << 10);
    addSample(round, name, Resource.RESIDENT_BYTES, parseNumber(status, "VmRSS:\\s+(\\d+) kB") << 10);
    addSample(round, name, Resource.THREADS, parseNumber(status, "Threads:\\s+(\\d+)"));
    try (Stream<Path> descriptors = Files.list(processDirectory.resolve("fd"))) {
      addSample(round, name, Resource.DESCRIPTORS, descriptors.count());
    }
  }

  void sampleDirectory(int round, String name, Path directory) throws IOException {
    addSample(round, name, Resource.DISK_BYTES, DirectoryTrees.measureBytes(directory));
  }

  List<ResourceSeries> listSeries() {
    return List.copyOf(seriesByName.values());
  }

  /** Returns the first group of the first match of {@code regex}. */
  static long parseNumber(String text, String regex) throws IOException {
    Matcher matcher = Pattern.compile(regex, Pattern.MULTILINE).matcher(text);
    if (!matcher.find()) {
      throw new IOException("expected a match of '" + regex + "' in: " + text.lines().limit(3).toList());
    }
    return (long) Double.parseDouble(matcher.group(1));
  }

  private void addSample(int round, String ownerName, Resource resource, long value) throws IOException {
    seriesByName.computeIfAbsent(ownerName + " " + resource, _ -> new ResourceSeries(ownerName, resource))
        .addSample(value);
    Files.writeString(outputDirectory.resolve("samples.csv"),
        round + "," + ownerName + "," + resource + "," + value + "\n", StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }
}
