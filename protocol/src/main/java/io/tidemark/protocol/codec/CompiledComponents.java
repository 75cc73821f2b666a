package io.tidemark.protocol.codec;

import static java.lang.invoke.MethodType.methodType;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MalformedDataException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;

/**
 * The components of one record type as two method handles, each of which the JVM compiles into straight code without
 * reflection or boxing. The bytes are those of {@link RecordCodec}. See journal/decisions/432-cheap-turns.md.
 */
final class CompiledComponents {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  /** Takes the output and the record. */
  private final MethodHandle writer;
  /** Takes a {@link RecordInput}, and returns the record. */
  private final MethodHandle reader;

  /** {@code constructor} is the accessible canonical one, and {@code codecs} has an element for each component. */
  CompiledComponents(Constructor<?> constructor, List<Codec<Object>> codecs) throws ReflectiveOperationException {
    RecordComponent[] components = constructor.getDeclaringClass().getRecordComponents();
    MethodHandle writeAll = MethodHandles.empty(methodType(void.class, ByteBuf.class, Object.class));
    MethodHandle[] readers = new MethodHandle[components.length];
    for (int index = components.length - 1; index >= 0; index--) {
      if (components[index].isAnnotationPresent(PresenceFlag.class)) {
        readers[index] = LOOKUP.findVirtual(RecordInput.class, "hasComponent", methodType(boolean.class));
      } else {
        writeAll = MethodHandles.foldArguments(writeAll, createWriter(components[index], codecs.get(index)));
        readers[index] = createReader(components[index].getType(), codecs.get(index));
      }
    }
    writer = writeAll;
    MethodHandle create = LOOKUP.unreflectConstructor(constructor);
    MethodHandle reject = LOOKUP.findStatic(CompiledComponents.class, "rejectComponents",
        methodType(Object.class, Class.class, RuntimeException.class)).bindTo(constructor.getDeclaringClass());
    create = MethodHandles.catchException(create.asType(create.type().changeReturnType(Object.class)),
        RuntimeException.class, reject);
    // The filters run from left to right, and all get the one input.
    reader = MethodHandles.permuteArguments(MethodHandles.filterArguments(create, 0, readers),
        methodType(Object.class, RecordInput.class), new int[components.length]);
  }

  void writeComponents(ByteBuf output, Object value) {
    try {
      writer.invokeExact(output, value);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read the components of " + value.getClass(), e);
    }
  }

  Object readRecord(RecordInput input) {
    try {
      return (Object) reader.invokeExact(input);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot create a record", e);
    }
  }

  static Object rejectComponents(Class<?> type, RuntimeException cause) {
    throw new MalformedDataException(type.getSimpleName() + " is invalid: " + cause, cause);
  }

  private static MethodHandle createWriter(RecordComponent component, Codec<Object> codec)
      throws ReflectiveOperationException {
    Class<?> type = component.getType();
    MethodHandle write = type.isPrimitive()
        ? LOOKUP.findVirtual(ByteBuf.class, "write" + getMethodSuffix(type), methodType(ByteBuf.class, type))
        : LOOKUP.findVirtual(Codec.class, "write", methodType(void.class, ByteBuf.class, Object.class)).bindTo(codec);
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    return MethodHandles.filterArguments(write.asType(methodType(void.class, ByteBuf.class, type)), 1,
        LOOKUP.unreflect(accessor).asType(methodType(type, Object.class)));
  }

  private static MethodHandle createReader(Class<?> type, Codec<Object> codec) throws ReflectiveOperationException {
    MethodHandle read = type.isPrimitive()
        ? LOOKUP.findVirtual(ByteBuf.class, "read" + getMethodSuffix(type), methodType(type))
        : LOOKUP.findVirtual(Codec.class, "read", methodType(Object.class, ByteBuf.class)).bindTo(codec);
    return MethodHandles.filterReturnValue(
        LOOKUP.findVirtual(RecordInput.class, "selectSource", methodType(ByteBuf.class)),
        read.asType(methodType(type, ByteBuf.class)));
  }

  /** Returns, for example, the {@code Long} of {@link ByteBuf#readLong}. */
  private static String getMethodSuffix(Class<?> primitiveType) {
    return Character.toUpperCase(primitiveType.getName().charAt(0)) + primitiveType.getName().substring(1);
  }
}
