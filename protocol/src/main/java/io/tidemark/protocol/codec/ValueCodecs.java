package io.tidemark.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MalformedDataException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Derives the {@link Codec} of a Java type. Integers are big-endian; lengths and counts take four bytes. */
final class ValueCodecs {
  private static final ClassValue<Codec<Object>> CODECS = new ClassValue<>() {
    @Override
    protected Codec<Object> computeValue(Class<?> type) {
      return createCodec(type);
    }
  };

  private record FunctionCodec(BiConsumer<ByteBuf, Object> writer, Function<ByteBuf, Object> reader)
      implements
        Codec<Object> {
    @Override
    public void write(ByteBuf output, Object value) {
      writer.accept(output, value);
    }

    @Override
    public Object read(ByteBuf input) {
      return reader.apply(input);
    }
  }

  private ValueCodecs() {}

  static Codec<Object> findCodec(Type type) {
    if (!(type instanceof ParameterizedType generic)) {
      return CODECS.get((Class<?>) type);
    }
    Type[] arguments = generic.getActualTypeArguments();
    Codec<Object> first = findCodec(arguments[0]);
    if (generic.getRawType().equals(List.class)) {
      return createListCodec(first);
    }
    if (generic.getRawType().equals(Optional.class)) {
      return createOptionalCodec(first);
    }
    if (generic.getRawType().equals(Map.class)) {
      return createMapCodec(first, findCodec(arguments[1]));
    }
    throw new IllegalArgumentException("type " + type + " has no codec");
  }

  /** Reads a length or count. Every element takes at least one byte, which bounds what bad input can allocate. */
  static int readLength(ByteBuf input) {
    int length = input.readInt();
    if (length < 0 || length > input.readableBytes()) {
      throw new MalformedDataException("length " + length + " exceeds the " + input.readableBytes() + " bytes left");
    }
    return length;
  }

  private static Codec<Object> createCodec(Class<?> type) {
    if (type == long.class || type == Long.class) {
      return new FunctionCodec((output, value) -> output.writeLong((Long) value), ByteBuf::readLong);
    }
    if (type == int.class || type == Integer.class) {
      return new FunctionCodec((output, value) -> output.writeInt((Integer) value), ByteBuf::readInt);
    }
    if (type == boolean.class) {
      return new FunctionCodec((output, value) -> output.writeBoolean((Boolean) value), ByteBuf::readBoolean);
    }
    if (type == byte[].class) {
      return new FunctionCodec((output, value) -> writeBytes(output, (byte[]) value), ValueCodecs::readBytes);
    }
    if (type == String.class) {
      return new FunctionCodec((output, value) -> writeBytes(output, ((String) value).getBytes(StandardCharsets.UTF_8)),
          input -> new String(readBytes(input), StandardCharsets.UTF_8));
    }
    if (type.isEnum()) {
      return createEnumCodec(type);
    }
    if (type.isRecord()) {
      return new RecordCodec(type);
    }
    if (type.isSealed()) {
      return new SealedCodec(type);
    }
    throw new IllegalArgumentException("type " + type + " has no codec");
  }

  private static Codec<Object> createEnumCodec(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    return new FunctionCodec((output, value) -> output.writeByte(((Enum<?>) value).ordinal()), input -> {
      int ordinal = input.readUnsignedByte();
      if (ordinal >= constants.length) {
        throw new MalformedDataException(type.getSimpleName() + " has no value " + ordinal);
      }
      return constants[ordinal];
    });
  }

  private static Codec<Object> createListCodec(Codec<Object> elementCodec) {
    return new FunctionCodec((output, value) -> {
      List<?> elements = (List<?>) value;
      output.writeInt(elements.size());
      elements.forEach(element -> elementCodec.write(output, element));
    }, input -> {
      List<Object> elements = new ArrayList<>();
      for (int remaining = readLength(input); remaining > 0; remaining--) {
        elements.add(elementCodec.read(input));
      }
      return List.copyOf(elements);
    });
  }

  private static Codec<Object> createOptionalCodec(Codec<Object> elementCodec) {
    return new FunctionCodec((output, value) -> {
      Optional<?> optional = (Optional<?>) value;
      output.writeBoolean(optional.isPresent());
      optional.ifPresent(element -> elementCodec.write(output, element));
    }, input -> input.readBoolean() ? Optional.of(elementCodec.read(input)) : Optional.empty());
  }

  /** Keys are written in their natural order, so that equal maps have equal encodings. */
  private static Codec<Object> createMapCodec(Codec<Object> keyCodec, Codec<Object> valueCodec) {
    return new FunctionCodec((output, value) -> {
      Map<Object, Object> sorted = new TreeMap<>((Map<?, ?>) value);
      output.writeInt(sorted.size());
      sorted.forEach((key, element) -> {
        keyCodec.write(output, key);
        valueCodec.write(output, element);
      });
    }, input -> {
      Map<Object, Object> map = new TreeMap<>();
      for (int remaining = readLength(input); remaining > 0; remaining--) {
        map.put(keyCodec.read(input), valueCodec.read(input));
      }
      return Collections.unmodifiableMap(map);
    });
  }

  private static void writeBytes(ByteBuf output, byte[] bytes) {
    output.writeInt(bytes.length).writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[readLength(input)];
    input.readBytes(bytes);
    return bytes;
  }
}
