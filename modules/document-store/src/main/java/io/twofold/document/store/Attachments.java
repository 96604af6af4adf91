package io.twofold.document.store;

import static java.util.Objects.requireNonNull;

import io.twofold.document.store.DocumentFormat.Attachment;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.TransientLog;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard's attachments, all of which are in memory and in a {@link TransientLog}.
 *
 * <p>A large attachment's record has no bytes. They are in pieces that were added before it, under
 * the document's key followed by 0xFF, the version and the piece's offset.
 */
final class Attachments {
  /** Keeps the table from shrinking and growing as the load varies. */
  private static final int EXPECTED_COUNT = 128;

  private static final float LOAD_FACTOR = 0.5f;

  /** No name contains this byte, since names are UTF-8. */
  private static final byte PIECE_MARK = (byte) 0xFF;

  private static final int PIECE_SUFFIX_BYTES = 1 + Long.BYTES + Integer.BYTES;

  private final TransientLog log;

  /** A probe reads no other key, and the table shrinks after a backlog, so it stays cached. */
  private final Int2ObjectOpenHashMap<Attached> attachedByHash =
      new Int2ObjectOpenHashMap<>(EXPECTED_COUNT, LOAD_FACTOR);

  /** Those whose hash was taken when they were added. */
  private final Map<ByteKey, Attached> collidingByKey = new TreeMap<>();

  /**
   * A document that has an attachment, and so will soon be written again. Its copy of the head
   * saves that write a lookup.
   */
  static final class Attached extends Head {
    final long attachedVersion;
    final byte[] bytes;

    /** False if an earlier leader wrote the attachment. */
    boolean hasHead;

    private final ByteKey key;
    private final LongList pieceHandles;
    private long handle;

    private Attached(ByteKey key, long attachedVersion, byte[] bytes, LongList pieceHandles) {
      this.key = key;
      this.attachedVersion = attachedVersion;
      this.bytes = bytes;
      this.pieceHandles = pieceHandles;
    }
  }

  Attachments(ReplicatedStore records) {
    log = new TransientLog(records, DocumentFormat.ATTACHMENT_KEYSPACE);
  }

  /** Returns the attachments that the records of the log hold. */
  static Map<ByteKey, Attachment> decodeAll(List<Entry> records) {
    Map<ByteKey, byte[]> values = new LinkedHashMap<>();
    records.forEach(
        record -> values.put(DocumentFormat.toDocumentKey(record.key()), record.value()));
    Map<ByteKey, Attachment> attachments = new LinkedHashMap<>();
    for (ByteKey key : values.keySet()) {
      if (!isPieceKey(key)) {
        attachments.put(key, joinPieces(key, values::get));
      }
    }
    return attachments;
  }

  /** Loads the attachments, and removes the pieces of unfinished ones. */
  void recover(Runnable onRecovered) {
    Map<ByteKey, byte[]> values = new LinkedHashMap<>();
    Map<ByteKey, Long> unusedHandles = new LinkedHashMap<>();
    log.recover(
        (record, handle) -> {
          ByteKey key = DocumentFormat.toDocumentKey(record.key());
          values.put(key, record.value());
          unusedHandles.put(key, handle);
        },
        () -> {
          for (ByteKey key : values.keySet()) {
            if (!isPieceKey(key)) {
              restore(key, values, unusedHandles);
            }
          }
          unusedHandles.values().forEach(log::remove);
          onRecovered.run();
        });
  }

  @Nullable Attached find(ByteKey key) {
    Attached attached = attachedByHash.get(key.hashCode());
    if (attached != null && attached.key.equals(key)) {
      return attached;
    }
    return collidingByKey.isEmpty() ? null : collidingByKey.get(key);
  }

  /** Reads the attachment that {@code key} probably has, and returns a checksum. */
  long preload(ByteKey key) {
    Attached attached = attachedByHash.get(key.hashCode());
    return attached == null ? 0 : attached.size + attached.handle;
  }

  /** Adds the attachment of a document that has none, with all of its pieces if it was staged. */
  void add(ByteKey key, long version, byte[] bytes, Head head, LongList pieceHandles) {
    Attached attached = new Attached(key, version, bytes, pieceHandles);
    attached.copyFrom(head);
    attached.hasHead = true;
    log.beginKey().writeRaw(key.bytes());
    new Attachment(version, pieceHandles.isEmpty() ? bytes : DocumentStore.NO_ATTACHMENT)
        .encode(log.beginValue());
    attached.handle = log.endRecord();
    register(attached);
  }

  void remove(Attached attached) {
    if (collidingByKey.isEmpty() || collidingByKey.remove(attached.key) == null) {
      attachedByHash.remove(attached.key.hashCode());
    }
    log.remove(attached.handle);
    removePieces(attached.pieceHandles);
  }

  /** Logs a part of a future attachment, and returns the piece's handle. */
  long stagePiece(ByteKey key, long version, byte[] bytes, int start, int end) {
    log.beginKey().writeRaw(toPieceKey(key, version, start).bytes());
    log.beginValue().writeRaw(bytes, start, end - start);
    return log.endRecord();
  }

  void removePieces(LongList pieceHandles) {
    for (int index = 0; index < pieceHandles.size(); index++) {
      log.remove(pieceHandles.getLong(index));
    }
  }

  List<ByteKey> listKeys(ByteKey fromKey, int limit) {
    NavigableSet<ByteKey> lowestKeys = new TreeSet<>();
    for (Collection<Attached> part : List.of(attachedByHash.values(), collidingByKey.values())) {
      for (Attached attached : part) {
        ByteKey key = attached.key;
        if (key.compareTo(fromKey) >= 0 && lowestKeys.add(key) && lowestKeys.size() > limit) {
          lowestKeys.removeLast();
        }
      }
    }
    return List.copyOf(lowestKeys);
  }

  private void register(Attached attached) {
    if (attachedByHash.putIfAbsent(attached.key.hashCode(), attached) != null) {
      collidingByKey.put(attached.key, attached);
    }
  }

  private void restore(ByteKey key, Map<ByteKey, byte[]> values, Map<ByteKey, Long> unusedHandles) {
    LongList handles = new LongArrayList();
    Attachment attachment =
        joinPieces(
            key,
            recordKey -> {
              Long handle = unusedHandles.remove(recordKey);
              if (handle != null) {
                handles.add(handle.longValue());
              }
              return values.get(recordKey);
            });
    Attached attached = new Attached(key, attachment.version(), attachment.bytes(), handles);
    attached.handle = handles.removeLong(0);
    register(attached);
  }

  /** Looks up the record of {@code key}, and then any pieces in order. */
  private static Attachment joinPieces(ByteKey key, Function<ByteKey, byte @Nullable []> values) {
    Attachment record = Attachment.decode(requireNonNull(values.apply(key)));
    if (record.bytes().length > 0) {
      return record;
    }
    List<byte[]> pieces = new ArrayList<>();
    int length = 0;
    for (byte[] piece;
        (piece = values.apply(toPieceKey(key, record.version(), length))) != null;
        length += piece.length) {
      pieces.add(piece);
    }
    ByteWriter joined = new ByteWriter(length);
    pieces.forEach(joined::writeRaw);
    return new Attachment(record.version(), joined.array());
  }

  private static ByteKey toPieceKey(ByteKey key, long version, int offset) {
    return new ByteKey(
        new ByteWriter()
            .writeRaw(key.bytes())
            .writeByte(PIECE_MARK)
            .writeLong(version)
            .writeInt(offset)
            .toByteArray());
  }

  private static boolean isPieceKey(ByteKey key) {
    ByteReader name = new ByteReader(key.bytes());
    name.readVarint();
    return name.remaining() >= PIECE_SUFFIX_BYTES
        && key.bytes()[key.bytes().length - PIECE_SUFFIX_BYTES] == PIECE_MARK;
  }
}
