package io.tidemark.faulttests.history;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The events of one run. Those of one worker are in the order in which it wrote them. */
public final class History {
  static final JsonMapper MAPPER = JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
      .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES).build();

  private final Map<Class<?>, List<Event>> eventsByType = new HashMap<>();

  History(List<Event> events) {
    events.forEach(this::addEvent);
  }

  /** Reads a file that {@link HistoryWriter} wrote. */
  public static History readFile(Path file) throws IOException {
    History history = new History(List.of());
    long lineNumber = 1;
    try (BufferedReader input = Files.newBufferedReader(file)) {
      for (String line; (line = input.readLine()) != null; lineNumber++) {
        Event event = MAPPER.readValue(line, Event.class);
        if (event instanceof Event.Begin begin && begin.formatVersion() != Event.FORMAT_VERSION) {
          throw new IOException(
              file + " has format_version=" + begin.formatVersion() + ", expected " + Event.FORMAT_VERSION);
        }
        history.addEvent(event);
      }
    } catch (JacksonException e) {
      throw new IOException("line " + lineNumber + " of " + file + " is not an event: " + e.getOriginalMessage(), e);
    }
    return history;
  }

  /** Declares that no majority was available between two wall-clock times of the recorder's host. */
  public void addOutage(Instant from, Instant to) {
    for (Event.Begin begin : listEvents(Event.Begin.class)) {
      Instant origin = Instant.EPOCH.plus(begin.originEpochMicros(), TimeUnit.MICROSECONDS.toChronoUnit());
      addEvent(new Event.Fault(new Event.Interval(TimeUnit.MICROSECONDS.convert(Duration.between(origin, from)),
          TimeUnit.MICROSECONDS.convert(Duration.between(origin, to))), "declared outage", true));
    }
  }

  /** Returns the events of one type, in the order of the file. */
  public <T extends Event> List<T> listEvents(Class<T> type) {
    return streamEvents(type).toList();
  }

  <T extends Event> Stream<T> streamEvents(Class<T> type) {
    return eventsByType.getOrDefault(type, List.of()).stream().map(type::cast);
  }

  <T extends Event> Map<String, List<T>> groupEvents(Class<T> type, Function<T, String> classifier) {
    return streamEvents(type).collect(Collectors.groupingBy(classifier, TreeMap::new, Collectors.toList()));
  }

  /** Returns the history without what its restores have discarded. */
  History omitDiscardedEvents() {
    List<Event.Restore> restores = listEvents(Event.Restore.class);
    return restores.isEmpty() ? this
        : new History(eventsByType.values().stream().flatMap(List::stream)
            .filter(event -> event instanceof Event.Defect || restores.stream().noneMatch(
                restore -> restore.time().start() <= event.time().start() && event.time().end() < restore.time().end()))
            .toList());
  }

  private void addEvent(Event event) {
    eventsByType.computeIfAbsent(event.getClass(), _ -> new ArrayList<>()).add(event);
  }
}
