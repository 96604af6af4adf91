package io.twofold.mongodb.bson;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.bson.BsonBinaryReader;
import org.bson.BsonJavaScriptWithScope;
import org.bson.BsonReader;
import org.bson.BsonReaderMark;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.RawBsonArray;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonValueCodec;
import org.bson.codecs.DecoderContext;
import org.jspecify.annotations.Nullable;

/** Reads encoded BSON. */
public final class BinaryBsonSource extends BsonSource {
  private static final BsonValueCodec CODEC = new BsonValueCodec();
  private static final DecoderContext CONTEXT = DecoderContext.builder().build();

  private final BsonBinaryReader reader;

  /** Has the positions of {@link #reader}. */
  private final ByteBuffer bytes;

  private final Function<String, @Nullable String> nameMapper;
  private int depth;

  private BinaryBsonSource(RawBsonDocument object, Function<String, @Nullable String> nameMapper) {
    this.reader = openReader(object);
    this.bytes = object.getByteBuffer().asNIO();
    this.nameMapper = nameMapper;
  }

  /**
   * Passes {@code object} to {@code sink}.
   *
   * @param nameMapper renames each top-level member, or returns null to omit it
   */
  public static void streamObject(
      RawBsonDocument object, Function<String, @Nullable String> nameMapper, BsonSink sink) {
    BinaryBsonSource source = new BinaryBsonSource(object, nameMapper);
    try (source.reader) {
      source.transferValue(sink);
    }
  }

  /** Passes the value of the member {@code name}, which {@code object} has, to {@code sink}. */
  public static void streamMember(RawBsonDocument object, String name, BsonSink sink) {
    BinaryBsonSource source = new BinaryBsonSource(object, each -> each.equals(name) ? each : null);
    try (source.reader) {
      source.enterContainer();
      requireNonNull(source.readName());
      source.transferValue(sink);
    }
  }

  /** Returns the members of {@code object}, whose objects and arrays stay encoded. */
  public static Map<String, BsonValue> readMembers(RawBsonDocument object) {
    Map<String, BsonValue> members = new LinkedHashMap<>();
    BinaryBsonSource source = new BinaryBsonSource(object, name -> name);
    try (source.reader) {
      source.enterContainer();
      for (String name = source.readName(); name != null; name = source.readName()) {
        members.put(name, source.readShallowValue());
      }
    }
    return members;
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
  NameSpelling getNameSpelling() {
    return NameSpelling.LITERAL;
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
    if (reader.getCurrentBsonType() != BsonType.JAVASCRIPT_WITH_SCOPE) {
      return readTree(reader);
    }
    BsonReaderMark mark = reader.getMark();
    String code = reader.readJavaScriptWithScope();
    int scopeOffset = getOffset();
    mark.reset();
    return new BsonJavaScriptWithScope(code, sliceObject(scopeOffset));
  }

  @Override
  BsonValue readObject() {
    return sliceObject(getOffset());
  }

  private BsonValue readShallowValue() {
    if (!isArray()) {
      return isObject() ? readObject() : readScalar();
    }
    int offset = getOffset();
    reader.skipValue();
    return new RawBsonArray(bytes.array(), offset, getOffset() - offset);
  }

  /** Skips the current value, and returns a view of the bytes from {@code offset} to its end. */
  private RawBsonDocument sliceObject(int offset) {
    reader.skipValue();
    return new RawBsonDocument(bytes.array(), offset, getOffset() - offset);
  }

  private int getOffset() {
    return bytes.arrayOffset() + reader.getBsonInput().getPosition();
  }
}
