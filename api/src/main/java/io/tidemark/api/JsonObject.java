package io.tidemark.api;

import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.RecordFilter;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * An ordered JSON object. A value may be null, a string, number, boolean, enum, optional, list, map, record or another
 * object. Jackson's data binding would do the same, but takes longer to initialize than a command takes to run.
 */
public final class JsonObject {
  private static final Pattern CAPITAL_LETTER = Pattern.compile("(?=[A-Z])");

  private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

  /** Returns the components of a record under their names in snake_case. */
  public static JsonObject fromRecord(Record record) {
    var object = new JsonObject();
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      try {
        object.put(CAPITAL_LETTER.matcher(component.getName()).replaceAll("_").toLowerCase(Locale.ROOT),
            component.getAccessor().invoke(record));
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot read " + component + " of " + record.getClass().getName(), e);
      }
    }
    return object;
  }

  /** Returns the name of an enum constant as commands print it. */
  public static String formatEnum(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Adds or replaces a field. */
  public JsonObject put(String key, @Nullable Object value) {
    fields.put(key, value);
    return this;
  }

  /** Adds or replaces the fields of {@code other}. */
  public JsonObject putAll(JsonObject other) {
    fields.putAll(other.fields);
    return this;
  }

  /** Writes the object as one JSON value. */
  public void writeTo(JsonGenerator generator) {
    writeValue(generator, fields);
  }

  private static void writeValue(JsonGenerator generator, @Nullable Object value) {
    switch (value) {
      case null -> generator.writeNull();
      case Boolean flag -> generator.writeBoolean(flag);
      case Number number -> generator.writeNumber(number.toString());
      case Enum<?> constant -> generator.writeString(formatEnum(constant));
      case Optional<?> optional -> writeValue(generator, optional.orElse(null));
      case OptionalLong optional -> writeValue(generator, optional.isPresent() ? optional.getAsLong() : null);
      case JsonObject object -> object.writeTo(generator);
      case RecordFilter filter -> generator.writeString(filter.toString());
      case Address address -> generator.writeString(address.toString());
      case Record record -> fromRecord(record).writeTo(generator);
      case Collection<?> elements -> {
        generator.writeStartArray();
        elements.forEach(element -> writeValue(generator, element));
        generator.writeEndArray();
      }
      case Map<?, ?> map -> {
        generator.writeStartObject();
        map.forEach((key, element) -> writeValue(generator.writeName(String.valueOf(key)), element));
        generator.writeEndObject();
      }
      default -> generator.writeString(value.toString());
    }
  }
}
