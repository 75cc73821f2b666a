package io.tidemark.protocol.record;

import io.tidemark.protocol.Names;
import org.jspecify.annotations.Nullable;

/** A named attribute of a record. The array is not copied. */
public record Header(String name, byte @Nullable [] value) {
  /** Throws {@link IllegalArgumentException} if the name has an unpaired surrogate. */
  public Header(String name, byte @Nullable [] value) {
    this.name = Names.requireEncodable("the header name", name);
    this.value = value;
  }
}
