package io.twofold.document.store;

import io.twofold.document.json.Patch;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import org.jspecify.annotations.Nullable;

/** A {@link DocumentStore} call on the network. It may be executed more than once. */
sealed interface StoreRequest extends Message {
  ByteKey key();

  record Get(ByteKey key, @Nullable String projection, DocumentStore.Consistency consistency)
      implements StoreRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(0)
          .writeBytes(key.bytes())
          .writeOptional(projection, (path, output) -> output.writeString(path))
          .writeEnum(consistency);
    }
  }

  /**
   * The write rests on {@code logIndex} of {@code logTerm} in the shard with {@code shardCode}
   * (R39).
   */
  record CompareAndSet(
      ByteKey key,
      long expectedVersion,
      int shardCode,
      long logTerm,
      long logIndex,
      byte[] attachment,
      Patch patch)
      implements StoreRequest {
    @Override
    public void encode(ByteWriter writer) {
      Versions.encode(expectedVersion, writer.writeByte(1).writeBytes(key.bytes()));
      writer.writeVarint(shardCode).writeVarint(logTerm).writeVarint(logIndex);
      patch.encode(writer.writeBytes(attachment));
    }
  }

  record IndexedCompareAndSet(IndexUpdate indexUpdate, CompareAndSet write)
      implements StoreRequest {
    @Override
    public ByteKey key() {
      return write.key;
    }

    @Override
    public void encode(ByteWriter writer) {
      indexUpdate.encode(writer.writeByte(5).writeBytes(key().bytes()));
      write.encode(writer);
    }
  }

  /** Lists the entries of an index, instead of documents. */
  record ListEntries(ListRange range) implements StoreRequest {
    @Override
    public ByteKey key() {
      return range.key;
    }

    @Override
    public void encode(ByteWriter writer) {
      range.encode(writer.writeByte(6).writeBytes(key().bytes()));
    }
  }

  record ScanKeys(ByteKey key, DocumentStore.KeyFilter filter, int limit) implements StoreRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(2).writeBytes(key.bytes()).writeEnum(filter).writeVarint(limit);
    }
  }

  record ListRange(ByteKey key, ByteKey toKey, int limit, long sinceVersion)
      implements StoreRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(3).writeBytes(key.bytes()).writeBytes(toKey.bytes()).writeVarint(limit);
      Versions.encode(sinceVersion, writer);
    }
  }

  /** Ends the possibly stale {@link Get} that has the same call number. It has no response. */
  record CancelGet(ByteKey key) implements StoreRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(4).writeBytes(key.bytes());
    }
  }

  /** Moves {@code view} to the key of an encoded request. */
  static ByteSlice readKey(ByteReader reader, ByteSlice view) {
    reader.skip(1);
    return reader.readBytes(view);
  }

  static StoreRequest decode(ByteReader reader) {
    int type = reader.readByte();
    ByteKey key = new ByteKey(reader.readBytes());
    return switch (type) {
      case 0 ->
          new Get(
              key,
              reader.readOptional(ByteReader::readString),
              reader.readEnum(DocumentStore.Consistency.values()));
      case 1 ->
          new CompareAndSet(
              key,
              Versions.decode(reader),
              reader.readVarintAsInt(),
              reader.readVarint(),
              reader.readVarint(),
              reader.readBytes(),
              Patch.wrapRest(reader).copy());
      case 2 ->
          new ScanKeys(
              key, reader.readEnum(DocumentStore.KeyFilter.values()), reader.readVarintAsInt());
      case 3 ->
          new ListRange(
              key,
              new ByteKey(reader.readBytes()),
              reader.readVarintAsInt(),
              Versions.decode(reader));
      case 4 -> new CancelGet(key);
      case 5 ->
          new IndexedCompareAndSet(IndexUpdate.decode(reader), (CompareAndSet) decode(reader));
      case 6 -> new ListEntries((ListRange) decode(reader));
      default -> throw new DecodingException("unknown document store request type " + type);
    };
  }
}
