package io.twofold.api.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A reusable view of a string field's valid UTF-8. An absent field is empty. */
public final class TextView extends Placeholder {
  private final WireReader reader;

  /** 0 while the field is absent. */
  private int offset;

  private int length;

  TextView(WireReader reader) {
    this.reader = reader;
  }

  public byte[] array() {
    return reader.getBytes();
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  public boolean isPresent() {
    return offset > 0;
  }

  public @Nullable String toOptionalString() {
    return isPresent() ? toString() : null;
  }

  @Override
  public String toString() {
    return new String(array(), offset, length, UTF_8);
  }

  void clear() {
    offset = 0;
    length = 0;
  }

  /** Like {@link #read}, for a field that a template leaves to each request. */
  void readPlaceholder() throws IOException {
    reader.recordPlaceholder(this);
    read();
  }

  @Override
  void readArgument(WireReader source) throws IOException {
    read();
  }

  void read() throws IOException {
    length = reader.skipString();
    offset = reader.getPosition() - length;
  }
}
