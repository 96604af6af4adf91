package io.twofold.document.external;

import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.DocumentKeys;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.runtime.ByteKey;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a reachable database cannot do for a shard. A problem stops new work on its collection,
 * which also limits the number of problems. That of a document ends when its call, which is
 * repeated, succeeds.
 *
 * <p>An <em>unstorable</em> document stops nothing else. The database refuses its committed
 * content, so the shard serves that from its log until a write replaces it or the cause is removed.
 */
final class DataProblems {
  static final long RETRY_DELAY_MS = 1_000;

  /**
   * An attempt that times out delays its shard's flushes, so the next waits for this many times as
   * long.
   */
  private static final int TIMEOUT_BACKOFF_FACTOR = 10;

  /** The attempts without a backoff. The last has the longest timeout that a server allows. */
  private static final int PROMPT_ATTEMPT_COUNT = 3;

  private record Timeouts(int count, long retryTimeMs) {}

  private final CollectionDirectory collections;
  private final NavigableMap<ByteKey, String> readFailures = new TreeMap<>();
  private final NavigableMap<ByteKey, String> writeFailures = new TreeMap<>();

  private final NavigableMap<ByteKey, String> unstorableDocuments = new TreeMap<>();

  /** Has the unstorable documents whose flushes have timed out. */
  private final Map<ByteKey, Timeouts> timeoutsByKey = new TreeMap<>();

  /** By the lowest possible key of each collection. */
  private final NavigableMap<ByteKey, String> foreignWrites = new TreeMap<>();

  /** Has {@link #foreignWrites} and the collections that are resuming, by id. */
  private final Map<Integer, String> refusals = new TreeMap<>();

  /** How often a foreign write has stopped each collection, by its id. */
  private final Int2IntOpenHashMap foreignWriteCounts = new Int2IntOpenHashMap();

  private Map<Integer, String> polledRefusals = Map.of();
  private int restartCount;

  DataProblems(CollectionDirectory collections) {
    this.collections = collections;
  }

  void recordReadFailure(ByteKey key, String cause) {
    readFailures.put(key, "cannot read " + describeDocument(key) + ": " + cause);
  }

  boolean hasReadFailure(ByteKey key) {
    return readFailures.containsKey(key);
  }

  void recordReadSuccess(ByteKey key) {
    readFailures.remove(key);
  }

  void recordWriteFailure(ByteKey key, String cause) {
    writeFailures.put(key, "cannot write a commit to " + describeDocument(key) + ": " + cause);
  }

  void recordWriteSuccess(ByteKey key) {
    writeFailures.remove(key);
    unstorableDocuments.remove(key);
    timeoutsByKey.remove(key);
  }

  boolean hasFailedWrite(ByteKey key) {
    return writeFailures.containsKey(key) || isUnstorable(key);
  }

  /** {@code isRepeated} says that an earlier attempt has failed too, possibly in a larger batch. */
  void recordTimedOutDocument(
      ByteKey key, String cause, boolean isRepeated, long nowMs, long durationMs) {
    recordUnstorable(key, cause);
    Timeouts earlier = timeoutsByKey.get(key);
    int count = earlier != null ? earlier.count + 1 : isRepeated ? 2 : 1;
    long backoffMs = count < PROMPT_ATTEMPT_COUNT ? 0 : TIMEOUT_BACKOFF_FACTOR * durationMs;
    timeoutsByKey.put(key, new Timeouts(count, nowMs + backoffMs));
  }

  /** Returns whether only a new commit, or a drop, should start a flush of {@code key}. */
  boolean isBackingOff(ByteKey key, long nowMs) {
    Timeouts timeouts = isUnstorable(key) ? timeoutsByKey.get(key) : null;
    return timeouts != null && nowMs < timeouts.retryTimeMs;
  }

  void recordUnstorable(ByteKey key, String cause) {
    writeFailures.remove(key);
    unstorableDocuments.put(
        key,
        "cannot write a commit to document '%s'%s, or the cause is removed: %s"
            .formatted(
                DocumentKeys.getName(key),
                DatabaseMonitor.describeUnstorableIn(
                    collections.getName(DocumentKeys.getCollectionId(key))),
                cause));
  }

  boolean isUnstorable(ByteKey key) {
    return !unstorableDocuments.isEmpty() && unstorableDocuments.containsKey(key);
  }

  /** Returns the problem of each unstorable document in {@code key}'s collection. */
  Map<ByteKey, String> mapUnstorable(ByteKey key) {
    return unstorableDocuments.isEmpty()
        ? Map.of()
        : unstorableDocuments.subMap(
            DocumentKeys.encode(DocumentKeys.getCollectionId(key), ""),
            DocumentKeys.getCollectionEnd(key));
  }

  /** Returns the problem of any unstorable document, or null. */
  @Nullable String findAnyUnstorable() {
    return unstorableDocuments.isEmpty() ? null : unstorableDocuments.firstEntry().getValue();
  }

  /** Returns whether the changes of {@code key} wait for an operator or a repairing write. */
  boolean isHeldBack(ByteKey key) {
    return isUnstorable(key)
        || hasForeignWrite(key)
        || findInCollection(writeFailures, key) != null;
  }

  /**
   * Replaces the foreign writes, forgets dropped collections, and returns whether the former
   * differ.
   */
  boolean updateForeignWrites(Map<Integer, String> problemsByCollectionId) {
    Stream.of(readFailures, writeFailures, unstorableDocuments, timeoutsByKey)
        .forEach(
            failures ->
                failures
                    .keySet()
                    .removeIf(key -> collections.isDropped(DocumentKeys.getCollectionId(key))));
    refusals.putAll(problemsByCollectionId);
    Map<ByteKey, String> previous = new TreeMap<>(foreignWrites);
    foreignWrites.clear();
    problemsByCollectionId.forEach(
        (id, problem) -> {
          ByteKey firstKey = DocumentKeys.encode(id, "");
          foreignWrites.put(firstKey, problem);
          if (!previous.containsKey(firstKey)) {
            foreignWriteCounts.addTo(id, 1);
          }
        });
    return !foreignWrites.equals(previous);
  }

  /** Is {@link #updateForeignWrites(Map)}, and lets all other collections take transactions. */
  boolean updateForeignWrites(DocumentDatabase.ForeignWrites found) {
    refusals.clear();
    refusals.putAll(found.resuming());
    return updateForeignWrites(found.stopped());
  }

  /**
   * Returns whether a collection has stopped, or has changed its reason or resumed, since the last
   * call.
   */
  boolean pollRefusalChange() {
    if (refusals.equals(polledRefusals)) {
      return false;
    }
    polledRefusals = Map.copyOf(refusals);
    return true;
  }

  /** Returns a problem of any collection, or null. */
  @Nullable String findAny() {
    return Stream.of(refusals, readFailures, writeFailures)
        .flatMap(problems -> problems.values().stream())
        .findFirst()
        .orElse(null);
  }

  /** Returns a problem of {@code key}'s collection, or null. */
  @Nullable String find(ByteKey key) {
    String problem = refusals.isEmpty() ? null : refusals.get(DocumentKeys.getCollectionId(key));
    problem = problem != null ? problem : findInCollection(readFailures, key);
    return problem != null ? problem : findInCollection(writeFailures, key);
  }

  /** A session that restarts is not told of the foreign writes that were accepted meanwhile. */
  void recordRestart() {
    restartCount++;
  }

  int getInvalidationCount(ByteKey key) {
    return restartCount + foreignWriteCounts.get(DocumentKeys.getCollectionId(key));
  }

  boolean hasForeignWrite(ByteKey key) {
    return findInCollection(foreignWrites, key) != null;
  }

  /**
   * Returns whether other writes to {@code key}'s collection have failed, and are repeated first.
   */
  boolean isBehindFailedWrite(ByteKey key) {
    return findInCollection(writeFailures, key) != null && !writeFailures.containsKey(key);
  }

  private static @Nullable String findInCollection(
      NavigableMap<ByteKey, String> problems, ByteKey key) {
    if (problems.isEmpty()) {
      return null;
    }
    Map.Entry<ByteKey, String> last = problems.lowerEntry(DocumentKeys.getCollectionEnd(key));
    return last != null
            && DocumentKeys.getCollectionId(last.getKey()) == DocumentKeys.getCollectionId(key)
        ? last.getValue()
        : null;
  }

  private String describeDocument(ByteKey key) {
    return "document '%s' of collection %s"
        .formatted(
            DocumentKeys.getName(key), collections.getName(DocumentKeys.getCollectionId(key)));
  }
}
