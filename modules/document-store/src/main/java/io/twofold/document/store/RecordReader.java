package io.twofold.document.store;

import static io.twofold.document.store.DocumentFormat.HEAD_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.toRecordKey;

import io.twofold.document.json.JsonTree;
import io.twofold.document.json.PathCache;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.ByteWriter;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the heads and bodies of a shard's documents. */
final class RecordReader {
  private final ReplicatedStore records;
  private final BodyWorker worker;
  private final PathCache paths = new PathCache();

  /** A shard reads large bodies one at a time. */
  private final ByteWindow.Share largeReads;

  /** The key of the last head that was read, unless any head was written since. */
  private @Nullable ByteKey recentKey;

  /** Saves the lookup of a CAS that follows its get at once. */
  private final Head recentHead = new Head();

  private final RecordKey recordKey = new RecordKey();
  private final ByteWriter headBytes = new ByteWriter();
  private final ByteReader headReader = new ByteReader(headBytes.array());

  /**
   * Returns, on the loop and while {@code head} is current, the work to do on its body, which is
   * null if it is lost or cold.
   */
  interface BodyTask<T> {
    Function<@Nullable JsonTree, T> create(Head head);
  }

  RecordReader(ReplicatedStore records, BodyWorker worker, ByteWindow readWindow) {
    this.records = records;
    this.worker = worker;
    this.largeReads = readWindow.openShare(records.loop(), 1);
    records.onClose(largeReads::close);
  }

  void onHeadWritten() {
    recentKey = null;
  }

  /** Returns the head, valid until the next call, or null if only {@link #readHead} can read it. */
  @Nullable Head findHead(ByteKey key) {
    if (key.equals(recentKey)) {
      return recentHead;
    }
    headBytes.truncate(0);
    return switch (records.readFromMemory(recordKey.encode(HEAD_KEYSPACE, key), headBytes)) {
      case PRESENT -> decodeHead(key, headBytes.array(), headBytes.size());
      case ABSENT -> decodeHead(key, null, 0);
      case UNKNOWN -> null;
    };
  }

  /** Passes on a copy of the head. During the callback, {@link #findHead} finds it too. */
  void readHead(ByteKey key, Consumer<Head> callback) {
    Head head = findHead(key);
    if (head != null) {
      callback.accept(new Head().copyFrom(head));
      return;
    }
    records.get(
        toRecordKey(HEAD_KEYSPACE, key),
        bytes ->
            callback.accept(
                new Head().copyFrom(decodeHead(key, bytes, bytes == null ? 0 : bytes.length))));
  }

  private Head decodeHead(ByteKey key, byte @Nullable [] bytes, int length) {
    if (bytes == null) {
      recentHead.clear();
    } else {
      recentHead.decode(headReader.wrap(bytes, 0, length), paths);
    }
    recentKey = key;
    return recentHead;
  }

  /**
   * Runs a task on the current body, on the worker if it is large, and passes on its result. A
   * queued task is dropped if {@code isNeeded} returns false at its turn.
   */
  <T> void processBody(
      ByteKey key, BooleanSupplier isNeeded, BodyTask<T> task, Consumer<T> callback) {
    readHead(
        key,
        head -> {
          if (worker.isInline(head.size) || head.cold != null) {
            readBodyRecord(
                key,
                (current, record) ->
                    runOnBody(record, current.size, task.create(current), callback));
            return;
          }
          Consumer<T> onResult =
              result -> {
                largeReads.releaseBytes(head.size);
                callback.accept(result);
              };
          largeReads.reserveBytes(
              head.size,
              () -> {
                if (isNeeded.getAsBoolean()) {
                  readHead(key, current -> processLargeBody(key, current, task, onResult));
                } else {
                  largeReads.releaseBytes(head.size);
                }
              });
        });
  }

  private <T> void processLargeBody(
      ByteKey key, Head head, BodyTask<T> task, Consumer<T> onResult) {
    Function<@Nullable JsonTree, T> work = task.create(head);
    if (head.exists()) {
      records.getLarge(
          toRecordKey(head.getBodyKeyspace(), key),
          record -> runOnBody(record, head.size, work, onResult));
    } else {
      runOnBody(null, 0, work, onResult);
    }
  }

  private <T> void runOnBody(
      byte @Nullable [] record,
      int expectedSize,
      Function<@Nullable JsonTree, T> work,
      Consumer<T> callback) {
    worker.run(
        record == null ? 0 : record.length,
        () -> work.apply(DocumentFormat.decodeIntactBody(record, expectedSize)),
        callback);
  }

  /**
   * Reads the current head and body record. Either read may wait for the disk while writes go on,
   * so the head is read again after the body.
   */
  private void readBodyRecord(ByteKey key, BiConsumer<Head, byte @Nullable []> callback) {
    readHead(
        key,
        head -> {
          if (!head.exists() || head.cold != null) {
            callback.accept(head, null);
            return;
          }
          records.get(
              toRecordKey(head.getBodyKeyspace(), key),
              record ->
                  readHead(
                      key,
                      laterHead -> {
                        if (laterHead.version == head.version) {
                          callback.accept(head, record);
                        } else {
                          readBodyRecord(key, callback);
                        }
                      }));
        });
  }
}
