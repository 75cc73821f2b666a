package io.tidemark.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MalformedDataException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its length followed by its components in declaration order. */
final class RecordCodec implements Codec<Object> {
  /** Creating {@link RecordHandles} takes milliseconds, which a short command or a rare message would not regain. */
  static final int MAX_REFLECTIVE_USE_COUNT = 100;

  private final Constructor<?> constructor;
  private final List<Method> accessors = new ArrayList<>();
  private final List<Codec<Object>> componentCodecs = new ArrayList<>();
  private final AtomicInteger useCount = new AtomicInteger();
  private volatile @Nullable RecordHandles handles;

  RecordCodec(Class<?> type) {
    for (RecordComponent component : type.getRecordComponents()) {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      accessors.add(accessor);
      componentCodecs.add(ValueCodecs.findCodec(component.getGenericType()));
    }
    try {
      constructor = type.getDeclaredConstructor(accessors.stream().map(Method::getReturnType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException("record " + type + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  @Override
  public void write(ByteBuf output, Object value) {
    int lengthIndex = output.writerIndex();
    output.writeInt(0);
    RecordHandles current = findHandles();
    try {
      if (current == null) {
        writeByReflection(output, value);
      } else {
        current.writer().invokeExact(output, value);
      }
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read the components of " + value.getClass(), e);
    }
    output.setInt(lengthIndex, output.writerIndex() - lengthIndex - Integer.BYTES);
  }

  @Override
  public Object read(ByteBuf input) {
    int length = ValueCodecs.readLength(input);
    int endIndex = input.readerIndex() + length;
    Object value = readComponents(new RecordInput(input, endIndex));
    if (input.readerIndex() > endIndex) {
      throw new MalformedDataException(getTypeName() + " is longer than its declared " + length + " bytes");
    }
    input.readerIndex(endIndex);
    return value;
  }

  private Object readComponents(RecordInput input) {
    RecordHandles current = findHandles();
    try {
      return current == null ? readByReflection(input) : (Object) current.reader().invokeExact(input);
    } catch (MalformedDataException | IndexOutOfBoundsException | Error e) {
      throw e;
    } catch (Throwable e) {
      Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
      throw new MalformedDataException(getTypeName() + " is invalid: " + cause, e);
    }
  }

  private void writeByReflection(ByteBuf output, Object value) throws ReflectiveOperationException {
    for (int index = 0; index < accessors.size(); index++) {
      componentCodecs.get(index).write(output, accessors.get(index).invoke(value));
    }
  }

  private Object readByReflection(RecordInput input) throws ReflectiveOperationException {
    Object[] components = new Object[componentCodecs.size()];
    for (int index = 0; index < components.length; index++) {
      components[index] = componentCodecs.get(index).read(input.selectSource());
    }
    return constructor.newInstance(components);
  }

  /** Counts a use, and returns null until the type has been used often enough. */
  private @Nullable RecordHandles findHandles() {
    if (handles == null && useCount.incrementAndGet() == MAX_REFLECTIVE_USE_COUNT) {
      handles = RecordHandles.create(constructor, accessors, componentCodecs);
    }
    return handles;
  }

  private String getTypeName() {
    return constructor.getDeclaringClass().getSimpleName();
  }
}
