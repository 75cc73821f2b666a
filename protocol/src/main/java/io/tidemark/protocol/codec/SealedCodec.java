package io.tidemark.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MalformedDataException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Encodes an implementation of a sealed interface as its one-byte {@link WireTag} followed by the record. */
final class SealedCodec implements Codec<Object> {
  private final Class<?> rootType;
  private final Map<Class<?>, Integer> tagsByType = new HashMap<>();
  private final Map<Integer, Class<?>> typesByTag = new HashMap<>();

  SealedCodec(Class<?> rootType) {
    this.rootType = rootType;
    addImplementations(rootType);
  }

  @Override
  public void write(ByteBuf output, Object value) {
    output.writeByte(Objects.requireNonNull(tagsByType.get(value.getClass())));
    ValueCodecs.findCodec(value.getClass()).write(output, value);
  }

  @Override
  public Object read(ByteBuf input) {
    int tag = input.readUnsignedByte();
    Class<?> type = typesByTag.get(tag);
    if (type == null) {
      throw new MalformedDataException(rootType.getSimpleName() + " has no variant with tag " + tag);
    }
    return ValueCodecs.findCodec(type).read(input);
  }

  private void addImplementations(Class<?> sealedType) {
    for (Class<?> type : sealedType.getPermittedSubclasses()) {
      if (type.isSealed()) {
        addImplementations(type);
        continue;
      }
      WireTag tag = type.getAnnotation(WireTag.class);
      if (tag == null || tag.value() >>> Byte.SIZE != 0 || typesByTag.getOrDefault(tag.value(), type) != type) {
        throw new IllegalArgumentException(type + " needs a @WireTag from 0 to 255 that is unique in " + rootType);
      }
      typesByTag.put(tag.value(), type);
      tagsByType.put(type, tag.value());
    }
  }
}
