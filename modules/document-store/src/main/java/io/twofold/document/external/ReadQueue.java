package io.twofold.document.external;

import static java.util.Objects.requireNonNull;

import io.twofold.document.external.DocumentDatabase.ReadResult;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.DocumentKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reads of records that wait for the next batch of a {@link DatabaseSession}. */
final class ReadQueue {
  private record QueuedRead(
      boolean needsBody, BooleanSupplier isNeeded, Consumer<RecordState> callback) {}

  private final EventLoop loop;
  private final CollectionDirectory collections;
  private final DataProblems problems;
  private final RecordCache cache;
  private final Consumer<byte[]> attachmentValidator;
  private final Runnable onQueued;
  private final Map<ByteKey, List<QueuedRead>> reads = new LinkedHashMap<>();

  ReadQueue(
      EventLoop loop,
      CollectionDirectory collections,
      DataProblems problems,
      RecordCache cache,
      Consumer<byte[]> attachmentValidator,
      Runnable onQueued) {
    this.loop = loop;
    this.collections = collections;
    this.problems = problems;
    this.cache = cache;
    this.attachmentValidator = attachmentValidator;
    this.onQueued = onQueued;
  }

  int getKeyCount() {
    return reads.size();
  }

  /** A {@link DatabaseSession#read} that is dropped, without a callback, once it is not needed. */
  void readIfNeeded(
      ByteKey key, boolean needsBody, BooleanSupplier isNeeded, Consumer<RecordState> callback) {
    if (canDropRead(key, isNeeded)) {
      return;
    }
    RecordState state = needsBody ? cache.findWithBody(key) : cache.find(key);
    if (problems.hasForeignWrite(key)) {
      rereadLater(key, needsBody, isNeeded, callback);
    } else if (state != null) {
      callback.accept(state);
    } else if (DocumentKeys.getCollectionId(key) >= collections.getCatalog().nextId()) {
      loop.schedule(
          DatabaseSession.RETRY_DELAY_MS, () -> readIfNeeded(key, needsBody, isNeeded, callback));
    } else {
      reads
          .computeIfAbsent(key, _ -> new ArrayList<>(1))
          .add(new QueuedRead(needsBody, isNeeded, callback));
      onQueued.run();
    }
  }

  /** A failed read stops its collection until it succeeds, so it must outlive its request. */
  private boolean canDropRead(ByteKey key, BooleanSupplier isNeeded) {
    return !isNeeded.getAsBoolean() && !problems.hasReadFailure(key);
  }

  /** Reads a record from the database again, after a delay in which it may be repaired. */
  void rereadLater(
      ByteKey key, boolean needsBody, BooleanSupplier isNeeded, Consumer<RecordState> callback) {
    loop.schedule(
        DataProblems.RETRY_DELAY_MS,
        () -> {
          cache.invalidate(key);
          readIfNeeded(key, needsBody, isNeeded, callback);
        });
  }

  /** Also drops the reads that it passes and that no request needs. */
  List<ByteKey> selectKeys(int maxCount) {
    List<ByteKey> keys = new ArrayList<>();
    var entries = reads.entrySet().iterator();
    while (entries.hasNext() && keys.size() < maxCount) {
      Map.Entry<ByteKey, List<QueuedRead>> entry = entries.next();
      entry.getValue().removeIf(read -> canDropRead(entry.getKey(), read.isNeeded));
      if (entry.getValue().isEmpty()) {
        entries.remove();
      } else {
        keys.add(entry.getKey());
      }
    }
    return keys;
  }

  /** Answers the reads of {@code keys}. No record may be newer than {@code lastVersion}. */
  void completeReads(List<ByteKey> keys, ReadResult result, long lastVersion) {
    for (ByteKey key : keys) {
      StoredDocument document = result.documents().get(key);
      String validationError =
          document == null
              ? result.validationErrors().get(key)
              : findValidationError(document, lastVersion);
      if (validationError != null) {
        problems.recordReadFailure(key, validationError);
      }
      if (validationError != null || problems.hasForeignWrite(key)) {
        requireNonNull(reads.remove(key))
            .forEach(read -> rereadLater(key, read.needsBody, read.isNeeded, read.callback));
      } else if (document != null) {
        problems.recordReadSuccess(key);
        List<QueuedRead> waiting = requireNonNull(reads.remove(key));
        RecordState state = RecordState.of(document);
        cache.put(key, state, false);
        for (QueuedRead read : waiting) {
          if (read.needsBody) {
            cache.putBody(key, document);
          }
          read.callback.accept(state);
        }
      }
    }
  }

  /** Returns why no leader can have written {@code document}, or null. */
  private @Nullable String findValidationError(StoredDocument document, long lastVersion) {
    try {
      if (document.attachment().length > 0) {
        attachmentValidator.accept(document.attachment());
      }
    } catch (RuntimeException e) {
      return "its intent is invalid: " + e.getMessage();
    }
    return document.version() > lastVersion
        ? "its version is %d, expected at most %d".formatted(document.version(), lastVersion)
        : null;
  }
}
