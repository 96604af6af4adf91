package io.twofold.mongodb;

import io.twofold.document.external.StoredDocument;
import io.twofold.document.json.JsonPointers;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.WriteTimeStore;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.bson.BinaryBsonSource;
import io.twofold.mongodb.bson.BsonMapping;
import io.twofold.mongodb.bson.BsonSink;
import io.twofold.mongodb.bson.BsonToJson;
import io.twofold.mongodb.bson.DecodingLossDetector;
import io.twofold.mongodb.bson.PlainBson;
import io.twofold.mongodb.bson.ValueVisitor;
import io.twofold.mongodb.migration.MisplacedAppendMerger;
import io.twofold.runtime.ByteKey;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonBinaryReader;
import org.bson.BsonBinaryWriter;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonNumber;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.bson.codecs.EncoderContext;
import org.bson.io.BasicOutputBuffer;
import org.bson.io.BsonInput;
import org.jspecify.annotations.Nullable;

/**
 * The MongoDB document of a record: {@code {_id: KEY, _twofold: {version}, MEMBERS...}}.
 *
 * <ul>
 *   <li>An attached document lacks {@code _twofold} until its first write. In a record of release
 *       0.2.0, that may also have {@code intent} with the indexed {@code shard}, and {@code
 *       absent}.
 *   <li>A body that is not an object is the field {@code _twofold_value}.
 *   <li>A top-level member whose name MongoDB or this format reserves has the prefix {@code
 *       _twofold:}.
 * </ul>
 */
final class RecordFormat {
  static final String ID = "_id";
  static final String METADATA = "_twofold";
  private static final String VERSION_PATH = METADATA + ".version";
  static final String SHARD_PATH = METADATA + ".shard";
  private static final String WRITE_TIME = "writeTime";
  static final String WRITE_TIME_PATH = METADATA + "." + WRITE_TIME;
  static final String ABSENT_PATH = METADATA + ".absent";

  /** Leaves room for the key and the metadata within MongoDB's 16 MiB. */
  static final int MAX_BODY_SIZE = (16 << 20) - (64 << 10);

  /** Below every version that a leader issues. */
  private static final long ATTACHED_VERSION = 1;

  static final String VALUE = METADATA + "_value";
  private static final String ESCAPE_PREFIX = METADATA + ":";
  private static final BsonDocumentCodec CODEC = new BsonDocumentCodec();

  /**
   * What the top-level fields of a record show.
   *
   * @param hasValueField whether {@code _twofold_value} is the body. Beside a field that is no
   *     misplaced append, it is an ordinary member, so that no read or edit drops that field.
   * @param isCanonical false if fields may have to be merged
   */
  private record Header(
      BsonDocument metadata, int bodySize, boolean hasValueField, boolean isCanonical) {}

  private RecordFormat() {}

  /** Throws if the record is unreadable. */
  static StoredDocument decodeRecord(RawBsonDocument encoded) {
    boolean isPlain = PlainBson.isPlain(encoded);
    if (!isPlain && !DecodingLossDetector.isLossless(encoded)) {
      throw TwofoldException.unavailable(
          "its _id or another field has invalid UTF-8 or a repeated name");
    }
    Header header = readHeader(encoded);
    BsonDocument metadata = header.metadata();
    long version = decodeVersion(metadata);
    if (metadata.containsKey("version") && version <= ATTACHED_VERSION) {
      throw TwofoldException.unavailable(
          "its version is %d, expected more than %d".formatted(version, ATTACHED_VERSION));
    }
    byte[] attachment =
        metadata.getBinary("intent", new BsonBinary(DocumentStore.NO_ATTACHMENT)).getData();
    if (metadata.containsKey("absent")) {
      return new StoredDocument(version, attachment, null, 0);
    }
    byte[] text =
        BsonToJson.formatStream(sink -> streamBody(encoded, header, sink), header.bodySize());
    StoredDocument document =
        new StoredDocument(version, attachment, text, header.bodySize())
            .withWriteTime(decodeWriteTimeMs(metadata));
    AtomicBoolean isAmbiguous = new AtomicBoolean();
    if (version == ATTACHED_VERSION || !isPlain) {
      streamBody(
          encoded,
          header,
          new ValueVisitor(
              value -> isAmbiguous.compareAndSet(false, BsonMapping.lacksValidWrapper(value))));
    }
    return isAmbiguous.get() ? document.toUneditable() : document;
  }

  /** Returns false if another program has added a field that this format does not write. */
  static boolean isCanonical(RawBsonDocument encoded) {
    return readHeader(encoded).isCanonical();
  }

  private static Header readHeader(RawBsonDocument encoded) {
    BsonDocument metadata = new BsonDocument();
    int bodySize = getSize(encoded);
    int fieldCount = 0;
    boolean hasValueField = false;
    boolean isCanonical = true;
    boolean hasEscapedField = false;
    boolean hasNamedField = false;
    try (BsonBinaryReader reader = BinaryBsonSource.openReader(encoded)) {
      BsonInput input = reader.getBsonInput();
      reader.readStartDocument();
      for (int offset = input.getPosition();
          reader.readBsonType() != BsonType.END_OF_DOCUMENT;
          offset = input.getPosition()) {
        String field = reader.readName();
        String member = toMemberName(field);
        if (member == null) {
          if (BinaryBsonSource.readTree(reader) instanceof BsonDocument stored
              && field.equals(METADATA)) {
            metadata = stored;
          }
          bodySize -= input.getPosition() - offset;
        } else {
          fieldCount++;
          hasValueField |= field.equals(VALUE);
          hasNamedField |= !field.equals(VALUE) && JsonPointers.parseIndex(field) < 0;
          isCanonical &= field.equals(VALUE) || field.equals(toFieldName(member));
          hasEscapedField |= field.startsWith(ESCAPE_PREFIX);
          reader.skipValue();
        }
      }
    }
    return new Header(
        metadata,
        bodySize,
        hasValueField && !hasNamedField,
        hasValueField ? fieldCount == 1 : isCanonical || !hasEscapedField);
  }

  private static void streamBody(RawBsonDocument encoded, Header header, BsonSink sink) {
    if (header.hasValueField()) {
      BinaryBsonSource.streamMember(
          encoded, VALUE, header.isCanonical() ? sink : new MisplacedAppendMerger(encoded, sink));
    } else if (header.isCanonical()) {
      BinaryBsonSource.streamObject(encoded, RecordFormat::toMemberName, sink);
    } else {
      sink.writeValue(mergeFields(encoded));
    }
  }

  /** Returns false if decoding loses something, which the driver does silently. */
  static boolean isDecodable(RawBsonDocument encoded) {
    return PlainBson.isPlain(encoded) || DecodingLossDetector.isLossless(encoded);
  }

  /** Joins a key, metadata and the result of a {@link FieldEncoder}, without decoding that. */
  static RawBsonDocument encodeRecord(
      @Nullable BsonValue id, BsonDocument metadata, byte[] fields) {
    byte[] header =
        toBytes(
            (id == null ? new BsonDocument() : new BsonDocument(ID, id))
                .append(METADATA, metadata));
    // A BSON document is its size, its elements and a zero byte.
    int size = header.length - 1 + fields.length - Integer.BYTES;
    return new RawBsonDocument(
        ByteBuffer.allocate(size)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(header, 0, header.length - 1)
            .put(fields, Integer.BYTES, fields.length - Integer.BYTES)
            .putInt(0, size)
            .array());
  }

  static int getSize(RawBsonDocument document) {
    return document.getByteBuffer().remaining();
  }

  /** Returns whether {@code record}, or its projection to the metadata, has {@code version}. */
  static boolean hasVersion(BsonDocument record, long version) {
    BsonValue stored =
        record.get(METADATA) instanceof BsonDocument metadata ? metadata.get("version") : null;
    return version == ATTACHED_VERSION
        ? stored == null
        : stored instanceof BsonNumber number && number.longValue() == version;
  }

  static BsonDocument encodeMetadata(long version, long writeTimeMs) {
    BsonDocument metadata = new BsonDocument("version", new BsonInt64(version));
    return writeTimeMs == WriteTimes.NONE
        ? metadata
        : metadata.append(WRITE_TIME, new BsonDateTime(writeTimeMs));
  }

  /** Returns an update that sets the version, removes any intent, and keeps the write time. */
  static BsonDocument encodeVersionUpdate(long version) {
    BsonDocument intentFields = new BsonDocument();
    Stream.of(METADATA + ".intent", SHARD_PATH, ABSENT_PATH)
        .forEach(path -> intentFields.append(path, BsonBoolean.TRUE));
    return new BsonDocument("$set", new BsonDocument(VERSION_PATH, new BsonInt64(version)))
        .append("$unset", intentFields);
  }

  static WriteTimeStore.Stamp decodeStamp(ByteKey key, BsonDocument record) {
    BsonDocument metadata =
        record.get(METADATA) instanceof BsonDocument stored ? stored : new BsonDocument();
    return new WriteTimeStore.Stamp(key, decodeVersion(metadata), decodeWriteTimeMs(metadata));
  }

  private static long decodeVersion(BsonDocument metadata) {
    return metadata.getNumber("version", new BsonInt64(ATTACHED_VERSION)).longValue();
  }

  private static long decodeWriteTimeMs(BsonDocument metadata) {
    return metadata.get(WRITE_TIME) instanceof BsonDateTime time
        ? time.getValue()
        : WriteTimes.NONE;
  }

  /** Returns the name of the field that holds a body's top-level member. */
  static String toFieldName(String memberName) {
    return isReserved(memberName) ? ESCAPE_PREFIX + memberName : memberName;
  }

  /** Reverses {@link #toFieldName}. Returns null for the key and the metadata. */
  private static @Nullable String toMemberName(String fieldName) {
    if (fieldName.equals(ID) || fieldName.equals(METADATA)) {
      return null;
    }
    return fieldName.startsWith(ESCAPE_PREFIX)
        ? fieldName.substring(ESCAPE_PREFIX.length())
        : fieldName;
  }

  /**
   * Returns whether the first token of a path into a body names a field of the record. An index may
   * not, since a body that is an array is nested in {@code _twofold_value}.
   */
  static boolean isFieldName(String firstToken) {
    return !isReserved(firstToken) && JsonPointers.parseIndex(firstToken) < 0;
  }

  private static boolean isReserved(String topLevelName) {
    return topLevelName.equals(ID)
        || topLevelName.startsWith(METADATA)
        || topLevelName.startsWith("$");
  }

  static byte[] toBytes(BsonDocument document) {
    BasicOutputBuffer buffer = new BasicOutputBuffer(256);
    CODEC.encode(new BsonBinaryWriter(buffer), document, EncoderContext.builder().build());
    return Arrays.copyOf(buffer.getInternalBuffer(), buffer.getSize());
  }

  /** Returns the body of a record in which another program may have stored a member twice. */
  private static BsonDocument mergeFields(RawBsonDocument encoded) {
    BsonDocument body = new BsonDocument();
    Map<String, BsonValue> fields = BinaryBsonSource.readMembers(encoded);
    fields.keySet().removeAll(List.of(ID, METADATA));
    fields.forEach(
        (field, value) -> {
          String member = toMemberName(field);
          if (member != null) {
            // A repeated member keeps the name of its field, so that no edit drops it.
            body.put(fields.containsKey(member) ? field : member, value);
          }
        });
    return body;
  }
}
