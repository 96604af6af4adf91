package io.twofold.document.store;

import static io.twofold.document.store.DocumentFormat.BODY_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.RELOCATED_BODY_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.RELOCATION_MARK;
import static io.twofold.document.store.DocumentFormat.toRecordKey;

import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes body records. A large one is staged piece by piece in the keyspace that its document does
 * not use, and the head that is written with the last piece switches to it.
 *
 * <p>Every document keeps a record in {@link DocumentFormat#BODY_KEYSPACE}, for scans. While the
 * body is relocated, that record has a header, {@link DocumentFormat#RELOCATION_MARK} and a length,
 * and fewer bytes than that length.
 */
final class BodyRecords {
  static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** Names the document that has staged pieces, so that the next leader can remove them. */
  private static final byte[] STAGING_KEY = {0, 1};

  private final ReplicatedStore records;
  private final RecordKey reusedKey = new RecordKey();

  BodyRecords(ReplicatedStore records) {
    this.records = records;
  }

  static boolean isRelocated(byte[] record) {
    return record[0] == RELOCATION_MARK
        && record.length - HEADER_BYTES < new ByteReader(record, 1, Integer.BYTES).readInt();
  }

  /** Removes the pieces that an earlier leader has staged. */
  void recover(RecordReader reader, Runnable onRecovered) {
    records.get(
        STAGING_KEY,
        stagedKey -> {
          if (stagedKey == null) {
            onRecovered.run();
            return;
          }
          ByteKey key = new ByteKey(stagedKey);
          reader.readHead(
              key,
              head -> {
                endStaging(key, head);
                onRecovered.run();
              });
        });
  }

  void append(ByteKey key, Head head, ByteSlice suffix) {
    records.append(reusedKey.encode(head.getBodyKeyspace(), key), suffix);
  }

  /**
   * Replaces the record that {@code oldHead} names with one that is not relocated, or deletes it.
   */
  void replace(ByteKey key, Head oldHead, @Nullable ByteSlice record) {
    if (record == null) {
      records.delete(toRecordKey(BODY_KEYSPACE, key));
    } else {
      records.put(reusedKey.encode(BODY_KEYSPACE, key), record);
    }
    if (oldHead.isRelocated) {
      records.delete(toRecordKey(RELOCATED_BODY_KEYSPACE, key));
    }
  }

  /** Stages the next part of {@code record}. One document at a time may have staged pieces. */
  void stagePiece(ByteKey key, Head head, byte[] record, int start, int end) {
    byte[] recordKey = toRecordKey(head.isRelocated ? BODY_KEYSPACE : RELOCATED_BODY_KEYSPACE, key);
    if (start == 0) {
      records.put(STAGING_KEY, key.bytes());
      records.put(recordKey, encodeHeader(record.length));
    }
    records.append(recordKey, Arrays.copyOfRange(record, start, end));
  }

  /** Ends the staging, and empties the keyspace that the current {@code head} does not name. */
  void endStaging(ByteKey key, Head head) {
    records.delete(STAGING_KEY);
    if (head.isRelocated) {
      records.put(toRecordKey(BODY_KEYSPACE, key), encodeHeader(Integer.MAX_VALUE));
    } else {
      records.delete(toRecordKey(RELOCATED_BODY_KEYSPACE, key));
    }
  }

  private static byte[] encodeHeader(int length) {
    return new ByteWriter(HEADER_BYTES).writeByte(RELOCATION_MARK).writeInt(length).toByteArray();
  }
}
