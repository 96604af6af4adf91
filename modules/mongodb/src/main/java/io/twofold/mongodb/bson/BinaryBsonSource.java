package io.twofold.mongodb.bson;

import java.util.function.Function;
import org.bson.BsonBinaryReader;
import org.bson.BsonReader;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonValueCodec;
import org.bson.codecs.DecoderContext;
import org.jspecify.annotations.Nullable;

/** Reads encoded BSON. */
public final class BinaryBsonSource extends BsonSource {
  private static final BsonValueCodec CODEC = new BsonValueCodec();
  private static final DecoderContext CONTEXT = DecoderContext.builder().build();

  private final BsonReader reader;
  private final Function<String, @Nullable String> nameMapper;
  private int depth;

  private BinaryBsonSource(BsonReader reader, Function<String, @Nullable String> nameMapper) {
    this.reader = reader;
    this.nameMapper = nameMapper;
  }

  /**
   * Passes the current value of {@code reader} to {@code sink}.
   *
   * @param nameMapper renames each top-level member, or returns null to omit it
   */
  public static void streamValue(
      BsonReader reader, Function<String, @Nullable String> nameMapper, BsonSink sink) {
    new BinaryBsonSource(reader, nameMapper).transferValue(sink);
  }

  /** Returns a reader whose current value is {@code document}. */
  public static BsonBinaryReader openReader(RawBsonDocument document) {
    BsonBinaryReader reader = new BsonBinaryReader(document.getByteBuffer().asNIO());
    reader.readBsonType();
    return reader;
  }

  /** Returns the tree of the current value of {@code reader}. */
  public static BsonValue readTree(BsonReader reader) {
    return CODEC.decode(reader, CONTEXT);
  }

  @Override
  boolean isObject() {
    return reader.getCurrentBsonType() == BsonType.DOCUMENT;
  }

  @Override
  boolean isArray() {
    return reader.getCurrentBsonType() == BsonType.ARRAY;
  }

  @Override
  void enterContainer() {
    depth++;
    if (isArray()) {
      reader.readStartArray();
    } else {
      reader.readStartDocument();
    }
  }

  @Override
  @Nullable String readName() {
    while (reader.readBsonType() != BsonType.END_OF_DOCUMENT) {
      String name = depth == 1 ? nameMapper.apply(reader.readName()) : reader.readName();
      if (name != null) {
        return name;
      }
      reader.skipValue();
    }
    reader.readEndDocument();
    depth--;
    return null;
  }

  @Override
  boolean isLiteralName() {
    return true;
  }

  @Override
  boolean advanceToElement() {
    if (reader.readBsonType() != BsonType.END_OF_DOCUMENT) {
      return true;
    }
    reader.readEndArray();
    depth--;
    return false;
  }

  @Override
  BsonValue readScalar() {
    return readTree(reader);
  }
}
