package io.tidemark.protocol.codec;

import static java.lang.invoke.MethodType.methodType;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;

/**
 * Reads and writes all components of one record type without reflection or boxing. The JVM compiles each handle like a
 * handwritten method.
 *
 * @param writer has the type {@code (ByteBuf, Object)void}
 * @param reader has the type {@code (RecordInput)Object}
 */
record RecordHandles(MethodHandle writer, MethodHandle reader) {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  /** The suffixes of {@link ByteBuf}'s methods. */
  private static final Map<Class<?>, String> PRIMITIVE_NAMES =
      Map.of(long.class, "Long", int.class, "Int", boolean.class, "Boolean");

  static RecordHandles create(Constructor<?> constructor, List<Method> accessors, List<Codec<Object>> codecs) {
    try {
      MethodHandle writer = MethodHandles.empty(methodType(void.class, ByteBuf.class, Object.class));
      MethodHandle[] readers = new MethodHandle[accessors.size()];
      for (int index = readers.length - 1; index >= 0; index--) {
        Method accessor = accessors.get(index);
        MethodHandle componentWriter = MethodHandles
            .filterArguments(createWriter(accessor.getReturnType(), codecs.get(index)), 1, LOOKUP.unreflect(accessor));
        writer = MethodHandles.foldArguments(writer, componentWriter.asType(writer.type()));
        readers[index] = createReader(accessor.getReturnType(), codecs.get(index));
      }
      // The filters run from left to right, each on the same input.
      MethodHandle reader = MethodHandles.permuteArguments(
          MethodHandles.filterArguments(LOOKUP.unreflectConstructor(constructor), 0, readers),
          methodType(constructor.getDeclaringClass(), RecordInput.class), new int[readers.length]);
      return new RecordHandles(writer, reader.asType(methodType(Object.class, RecordInput.class)));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot access the components of " + constructor.getDeclaringClass(), e);
    }
  }

  private static MethodHandle createWriter(Class<?> type, Codec<Object> codec) throws ReflectiveOperationException {
    MethodHandle writer = type.isPrimitive()
        ? LOOKUP.findVirtual(ByteBuf.class, "write" + PRIMITIVE_NAMES.get(type), methodType(ByteBuf.class, type))
        : LOOKUP.findVirtual(Codec.class, "write", methodType(void.class, ByteBuf.class, Object.class)).bindTo(codec);
    return writer.asType(methodType(void.class, ByteBuf.class, type));
  }

  private static MethodHandle createReader(Class<?> type, Codec<Object> codec) throws ReflectiveOperationException {
    MethodHandle reader = type.isPrimitive()
        ? LOOKUP.findVirtual(ByteBuf.class, "read" + PRIMITIVE_NAMES.get(type), methodType(type))
        : LOOKUP.findVirtual(Codec.class, "read", methodType(Object.class, ByteBuf.class)).bindTo(codec);
    return MethodHandles.filterArguments(reader.asType(methodType(type, ByteBuf.class)), 0,
        LOOKUP.findVirtual(RecordInput.class, "selectSource", methodType(ByteBuf.class)));
  }
}
