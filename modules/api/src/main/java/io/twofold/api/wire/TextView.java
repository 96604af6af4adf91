package io.twofold.api.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A reusable view of a string field's valid UTF-8. An absent field is empty. */
public final class TextView {
  private static final byte[] ABSENT = {};

  private byte[] array = ABSENT;
  private int offset;
  private int length;

  TextView() {}

  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  public boolean isPresent() {
    return array.length > 0;
  }

  public @Nullable String toOptionalString() {
    return isPresent() ? toString() : null;
  }

  @Override
  public String toString() {
    return new String(array, offset, length, UTF_8);
  }

  void clear() {
    array = ABSENT;
    offset = 0;
    length = 0;
  }

  void read(WireReader reader) throws IOException {
    length = reader.skipString();
    offset = reader.getPosition() - length;
    array = reader.getBytes();
  }

  /** Reads a string that other requests are likely to repeat, and returns it decoded too. */
  String readName(WireReader reader) throws IOException {
    length = reader.skipMessage();
    offset = reader.getPosition() - length;
    array = reader.getBytes();
    return reader.decodeName(length);
  }
}
