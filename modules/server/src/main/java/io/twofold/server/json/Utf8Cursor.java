package io.twofold.server.json;

/** Converts ascending UTF-16 offsets of a text to offsets in its valid UTF-8 encoding. */
final class Utf8Cursor {
  private final byte[] utf8;
  private int byteOffset;
  private int charOffset;

  /** The text begins at index {@code start} of {@code utf8}. */
  Utf8Cursor(byte[] utf8, int start) {
    this.utf8 = utf8;
    this.byteOffset = start;
  }

  /** Moves to {@code targetCharOffset} and returns its index in the array. */
  int advanceToChar(long targetCharOffset) {
    while (charOffset < targetCharOffset) {
      int leadByte = utf8[byteOffset] & 0xff;
      byteOffset += leadByte < 0x80 ? 1 : leadByte < 0xe0 ? 2 : leadByte < 0xf0 ? 3 : 4;
      charOffset += leadByte < 0xf0 ? 1 : 2;
    }
    if (charOffset != targetCharOffset) {
      throw new IllegalStateException(
          "charOffset " + charOffset + " is past targetCharOffset " + targetCharOffset);
    }
    return byteOffset;
  }
}
