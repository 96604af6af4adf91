package io.twofold.mongodb.bson;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.bson.BsonBinaryReader;
import org.bson.BsonType;
import org.bson.RawBsonDocument;
import org.bson.io.ByteBufferBsonInput;

/** Detects invalid UTF-8, which the driver replaces, and repeated names, which it merges. */
public final class DecodingLossDetector {
  private final ByteBuffer bytes;

  private DecodingLossDetector(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  public static boolean isLossless(RawBsonDocument document) {
    ValidatingInput input = new ValidatingInput(document);
    try (BsonBinaryReader reader = new BsonBinaryReader(input)) {
      return new DecodingLossDetector(input.bytes).readObject(reader) && !input.hasInvalidUtf8;
    }
  }

  /** Reads every string of an object. Returns false for a repeated name, at any depth. */
  private boolean readObject(BsonBinaryReader reader) {
    MemberNames names = new MemberNames(bytes);
    reader.readStartDocument();
    while (names.advanceToMember(reader)) {
      reader.readName();
      if (!readValue(reader)) {
        return false;
      }
    }
    reader.readEndDocument();
    return names.areDistinct();
  }

  private boolean readArray(BsonBinaryReader reader) {
    reader.readStartArray();
    while (reader.readBsonType() != BsonType.END_OF_DOCUMENT) {
      if (!readValue(reader)) {
        return false;
      }
    }
    reader.readEndArray();
    return true;
  }

  private boolean readValue(BsonBinaryReader reader) {
    switch (reader.getCurrentBsonType()) {
      case DOCUMENT -> {
        return readObject(reader);
      }
      case ARRAY -> {
        return readArray(reader);
      }
      case JAVASCRIPT_WITH_SCOPE -> {
        reader.readJavaScriptWithScope();
        return readObject(reader);
      }
      case STRING -> reader.readString();
      case SYMBOL -> reader.readSymbol();
      case JAVASCRIPT -> reader.readJavaScript();
      case REGULAR_EXPRESSION -> reader.readRegularExpression();
      case DB_POINTER -> reader.readDBPointer();
      default -> reader.skipValue();
    }
    return true;
  }

  /** Compares each decoded string with its bytes. */
  private static final class ValidatingInput extends ByteBufferBsonInput {
    private final ByteBuffer bytes;
    private boolean hasInvalidUtf8;

    ValidatingInput(RawBsonDocument document) {
      super(document.getByteBuffer());
      bytes = document.getByteBuffer().asNIO();
    }

    @Override
    public String readString() {
      int startIndex = getPosition() + Integer.BYTES;
      return validateText(startIndex, super.readString());
    }

    @Override
    public String readCString() {
      int startIndex = getPosition();
      return validateText(startIndex, super.readCString());
    }

    private String validateText(int startIndex, String text) {
      int terminatorIndex = getPosition() - 1;
      ByteBuffer encoded = bytes.slice(startIndex, terminatorIndex - startIndex);
      hasInvalidUtf8 |= !encoded.equals(ByteBuffer.wrap(text.getBytes(UTF_8)));
      return text;
    }
  }
}
