package io.tidemark.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.MalformedDataException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Encodes a record as its length followed by its components in declaration order. */
final class RecordCodec implements Codec<Object> {
  private final Constructor<?> constructor;
  private final List<Method> accessors = new ArrayList<>();
  private final List<Codec<Object>> componentCodecs = new ArrayList<>();
  private final BitSet presenceFlags = new BitSet();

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
    try {
      for (int index = 0; index < accessors.size(); index++) {
        if (!presenceFlags.get(index)) {
          componentCodecs.get(index).write(output, accessors.get(index).invoke(value));
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read the components of " + value.getClass(), e);
    }
    output.setInt(lengthIndex, output.writerIndex() - lengthIndex - Integer.BYTES);
  }

  @Override
  public Object read(ByteBuf input) {
    int length = ValueCodecs.readLength(input);
    int endIndex = input.readerIndex() + length;
    Object[] components = new Object[componentCodecs.size()];
    for (int index = 0; index < components.length; index++) {
      if (presenceFlags.get(index)) {
        components[index] = input.readerIndex() < endIndex;
        continue;
      }
      // Zero bytes decode to the zero or empty value of every type.
      ByteBuf source = input.readerIndex() < endIndex ? input : Unpooled.wrappedBuffer(new byte[Long.BYTES]);
      components[index] = componentCodecs.get(index).read(source);
    }
    if (input.readerIndex() > endIndex) {
      throw new MalformedDataException(getTypeName() + " is longer than its declared " + length + " bytes");
    }
    input.readerIndex(endIndex);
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
