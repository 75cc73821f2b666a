package io.tidemark.protocol.codec;

import io.netty.buffer.ByteBuf;

import io.tidemark.protocol.MalformedDataException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its length followed by its components in declaration order. */
final class RecordCodec implements Codec<Object> {
  /** Compiling a codec takes milliseconds, which a short command or a rare message would not regain. */
  private static final int COMPILE_USE_COUNT = 5_000;

  private final Constructor<?> constructor;
  private final List<Method> accessors = new ArrayList<>();
  private final List<Codec<Object>> componentCodecs = new ArrayList<>();
  private final BitSet presenceFlags = new BitSet();

  private final AtomicInteger useCount = new AtomicInteger();

  private volatile @Nullable CompiledComponents compiled;

  RecordCodec(Class<?> type) {

    for (RecordComponent component : type.getRecordComponents()) {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      presenceFlags.set(accessors.size(), component.isAnnotationPresent(PresenceFlag.class));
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
    CompiledComponents current = findCompiled();
    if (current == null) {
      writeReflectively(output, value);
    } else {
      current.writeComponents(output, value);
    }
    output.setInt(lengthIndex, output.writerIndex() - lengthIndex - Integer.BYTES);
  }

  @Override
  public Object read(ByteBuf input) {
    int length = ValueCodecs.readLength(input);
    var components = new RecordInput(input, input.readerIndex() + length);
    CompiledComponents current = findCompiled();
    Object value = current == null ? readReflectively(components) : current.readRecord(components);
    if (input.readerIndex() > components.endIndex()) {
      throw new MalformedDataException(getTypeName() + " is longer than its declared " + length + " bytes");
    }
    input.readerIndex(components.endIndex());
    return value;
  }

  /** Replaces reflection in all later calls. */
  void compileComponents() {
    try {
      compiled = new CompiledComponents(constructor, componentCodecs);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot compile the codec of " + getTypeName(), e);
    }
  }

  private @Nullable CompiledComponents findCompiled() {
    if (compiled == null && useCount.incrementAndGet() == COMPILE_USE_COUNT) {
      // The caller is usually an event loop. No result depends on when this ends.
      ForkJoinPool.commonPool().execute(this::compileComponents);
    }
    return compiled;
  }

  private void writeReflectively(ByteBuf output, Object value) {
    try {
      for (int index = 0; index < accessors.size(); index++) {
        if (!presenceFlags.get(index)) {
          componentCodecs.get(index).write(output, accessors.get(index).invoke(value));
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read the components of " + value.getClass(), e);
    }
  }

  private Object readReflectively(RecordInput input) {
    Object[] components = new Object[componentCodecs.size()];
    for (int index = 0; index < components.length; index++) {
      components[index] =
          presenceFlags.get(index) ? input.hasComponent() : componentCodecs.get(index).read(input.selectSource());
    }
    try {
      return constructor.newInstance(components);
    } catch (ReflectiveOperationException e) {
      throw new MalformedDataException(getTypeName() + " is invalid: " + e.getCause(), e);
    }
  }

  private String getTypeName() {
    return constructor.getDeclaringClass().getSimpleName();
  }
}
