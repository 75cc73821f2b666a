package io.tidemark.protocol.codec;

import io.tidemark.protocol.model.Address;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** Generates random values from Java types, so that a new message is tested without a change to the tests. */
public class MessageGenerator {
  private static final List<String> STRINGS = List.of("", "orders", "a\0b\n", "größe", "日志 \uD83C\uDF0A");
  private static final long[] EXTREME_LONGS = {0, -1, 1, Long.MIN_VALUE, Long.MAX_VALUE};

  protected final Random random;

  public MessageGenerator(long seed) {
    random = new Random(seed);
  }

  /** Returns the records that implement a sealed interface, directly or through other interfaces. */
  public static List<Class<?>> findVariants(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(child -> findVariants(child).stream()).toList()
        : List.of(type);
  }

  /** Returns a random instance of {@code type}. */
  public Object generateValue(Type type) {
    if (type instanceof ParameterizedType generic) {
      return generateContainer(generic);
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType.isSealed() && rawType.isInterface()) {
      return generateValue(chooseElement(findVariants(rawType)));
    }
    if (rawType.isEnum()) {
      return chooseElement(Arrays.asList(rawType.getEnumConstants()));
    }
    if (rawType == Address.class) {
      return new Address(chooseElement(STRINGS), random.nextInt(1, 65_536));
    }
    return rawType.isRecord() ? generateRecord(rawType) : generateScalar(rawType);
  }

  /** Returns the value of one component of a record. A subclass can choose it by the component's name. */
  protected Object generateComponent(RecordComponent component) {
    return component.isAnnotationPresent(PresenceFlag.class) ? true : generateValue(component.getGenericType());
  }

  private Object generateScalar(Class<?> type) {
    return switch (type.getSimpleName()) {
      case "long", "Long" ->
          random.nextBoolean() ? random.nextLong() : EXTREME_LONGS[random.nextInt(EXTREME_LONGS.length)];
      case "int", "Integer" -> random.nextInt();
      case "boolean" -> random.nextBoolean();
      case "String" -> chooseElement(STRINGS);
      case "byte[]" -> {
        byte[] bytes = new byte[random.nextInt(20)];
        random.nextBytes(bytes);
        yield bytes;
      }
      default -> throw new IllegalArgumentException("no generator for " + type);
    };
  }

  private Object generateContainer(ParameterizedType type) {
    Type[] arguments = type.getActualTypeArguments();
    List<Object> elements = Stream.generate(() -> generateValue(arguments[0])).limit(random.nextInt(4)).toList();
    if (type.getRawType() == Optional.class) {
      return elements.stream().findFirst();
    }
    if (type.getRawType() == Map.class) {
      Map<Object, Object> map = new HashMap<>();
      elements.forEach(key -> map.put(key, generateValue(arguments[1])));
      return map;
    }
    return elements;
  }

  private Object generateRecord(Class<?> type) {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    try {
      return type.getDeclaredConstructor(components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(components.stream().map(this::generateComponent).toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(type + " rejects random components; give it a case in generateValue", e);
    }
  }

  protected final <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
