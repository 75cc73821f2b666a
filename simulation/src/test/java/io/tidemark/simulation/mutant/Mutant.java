package io.tidemark.simulation.mutant;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/**
 * A deliberate defect, as replacements in production sources. {@code simulation/mutants/README.md} has the format.
 *
 * @param detectingTest the scenario that must fail, as {@code Class.method}. Any defect changes the schedule, so a
 *        failure of some other test or of a seed may be unrelated to it
 */
record Mutant(String name, String detectingTest, List<Replacement> replacements) {
  private static final String FILE_SUFFIX = ".mutant";

  /** Replaces the only occurrence of {@code original}, in which any whitespace matches any other. */
  record Replacement(Path source, String original, String substitute) {
    String applyTo(String text) {
      Pattern pattern = Pattern.compile(
          Arrays.stream(original.split("\\s+", -1)).map(Pattern::quote).collect(Collectors.joining("\\s+")));
      long matchCount = pattern.matcher(text).results().count();
      if (matchCount != 1) {
        throw new IllegalStateException(
            source + " contains '" + original + "' " + matchCount + " times, expected once; update the mutant");
      }
      return pattern.matcher(text).replaceFirst(Matcher.quoteReplacement(substitute));
    }
  }

  /** Reads the mutants of the repository at {@code home}, in the order of their names. */
  static List<Mutant> readAll(Path home) throws IOException {
    List<Mutant> mutants = new ArrayList<>();
    try (Stream<Path> files = Files.list(home.resolve("simulation/mutants"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(FILE_SUFFIX)).sorted().toList()) {
        mutants.add(readFile(home, file));
      }
    }
    return mutants;
  }

  /** Compiles only the changed sources, against this JVM's class path, into {@code outputDirectory}. */
  void compileTo(Path outputDirectory) throws IOException {
    Map<Path, String> textsBySource = new LinkedHashMap<>();
    for (Replacement replacement : replacements) {
      String text = textsBySource.get(replacement.source());
      textsBySource.put(replacement.source(),
          replacement.applyTo(text != null ? text : Files.readString(replacement.source())));
    }
    List<String> options = List.of("-proc:none", "-d", outputDirectory.toString());
    var sources = textsBySource.entrySet().stream()
        .map(entry -> SimpleJavaFileObject.forSource(entry.getKey().toUri(), entry.getValue())).toList();
    StringWriter messages = new StringWriter();
    if (!ToolProvider.getSystemJavaCompiler().getTask(messages, null, null, options, null, sources).call()) {
      throw new IllegalStateException("mutant " + name + " does not compile:\n" + messages);
    }
  }

  @Override
  public String toString() {
    return name;
  }

  private static Mutant readFile(Path home, Path file) throws IOException {
    List<Replacement> replacements = new ArrayList<>();
    Path source = home;
    String detectingTest = "";
    for (String line : Files.readAllLines(file)) {
      if (line.startsWith("! ")) {
        detectingTest = line.substring(2).strip();
      } else if (line.startsWith("@ ")) {
        source = home.resolve(line.substring(2).strip());
      } else if (line.startsWith("- ")) {
        replacements.add(new Replacement(source, line.substring(2).strip(), ""));
      } else if (line.startsWith("+ ") && !replacements.isEmpty()) {
        Replacement last = replacements.removeLast();
        replacements.add(new Replacement(last.source(), last.original(), last.substitute() + line.substring(1)));
      } else if (!line.startsWith("#") && !line.isBlank()) {
        throw new IllegalArgumentException(file + " has the line '" + line + "', expected one of #, !, @, - and +");
      }
    }
    return new Mutant(file.getFileName().toString().replace(FILE_SUFFIX, ""), detectingTest, replacements);
  }
}
