package io.twofold.archive.format;

import static java.util.Objects.requireNonNullElse;

import io.twofold.objectstore.ObjectStore;
import io.twofold.raft.LogPosition;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * One pass over a range of a chain. See {@link ShardArchive#readLog}.
 *
 * <p>Each end of a chain is the end of a segment. Other writers may have left segments beside
 * those, also of another history, so the reader chooses its segments backwards from the end (B5).
 */
final class LogReader {
  /** A segment has at least one entry, which holds all writes of a loop iteration. */
  private static final int MAX_SEGMENT_BYTES = 1 << 30;

  private final ObjectStore store;
  private final NumberedObjects chain;
  private final ChainEnd end;
  private final ShardArchive.CommandHandler handler;
  private LogPosition position;

  LogReader(
      ObjectStore store,
      NumberedObjects chain,
      LogPosition start,
      ChainEnd end,
      ShardArchive.CommandHandler handler) {
    this.store = store;
    this.chain = chain;
    this.position = start;
    this.end = end;
    this.handler = handler;
  }

  static LogSegment readSegment(ObjectStore store, String name) throws IOException {
    return ObjectCodec.decodeObject(
        name, ObjectCodec.openObject(store, name), MAX_SEGMENT_BYTES, LogSegment::decode);
  }

  void readCommands() throws IOException {
    Iterator<NumberedObjects.Item> items = chooseSegments().iterator();
    LogSegment previous = null;
    while (items.hasNext()) {
      NumberedObjects.Item item = items.next();
      LogSegment segment = readSegment(item);
      LogPosition start =
          previous == null ? position : previous.getPosition(previous.getLastIndex());
      if (!segment.getPosition(start.index()).equals(start)
          || (previous != null
              && previous.computeDigest(start.index()) != segment.previousDigest())) {
        throw DamagedArchiveException.ofDamaged(item.name(), "it does not continue " + start);
      }
      // A resumed restore cannot check what it has applied, so that needs its successor's digest
      // first.
      if (previous != null) {
        applySegment(previous);
      }
      previous = segment;
      if (!items.hasNext()) {
        if (segment.computeDigest(item.number()) != end.digest()) {
          throw createHistoryError(item);
        }
        applySegment(segment);
      }
    }
    if (!position.equals(end.position())) {
      throw DamagedArchiveException.ofDamaged(
          chain.getName(end.getIndex()),
          "the log ends at %s, expected %s".formatted(position, end.position()));
    }
  }

  /** Reads segments only where several have the same last index. */
  Deque<NumberedObjects.Item> chooseSegments() throws IOException {
    NavigableMap<Long, List<NumberedObjects.Item>> itemsByLastIndex = new TreeMap<>();
    if (position.index() < end.getIndex()) {
      chain.visitFrom(
          position.index() + 1,
          item -> {
            if (item.secondNumber() < item.number()) {
              itemsByLastIndex.computeIfAbsent(item.number(), _ -> new ArrayList<>()).add(item);
            }
            return item.number() <= end.getIndex();
          });
    }
    removeDeadEnds(itemsByLastIndex);
    Deque<NumberedObjects.Item> chosen = new ArrayDeque<>();
    for (long index = end.getIndex();
        index > position.index();
        index = chosen.getFirst().secondNumber()) {
      List<NumberedObjects.Item> items = itemsByLastIndex.get(index);
      if (items == null) {
        long previousIndex = requireNonNullElse(itemsByLastIndex.lowerKey(index), position.index());
        throw DamagedArchiveException.ofMissing(chain.getName(index, previousIndex));
      }
      chosen.addFirst(
          items.size() == 1
              ? items.getFirst()
              : chooseByDigest(
                  items,
                  chosen.isEmpty()
                      ? end.digest()
                      : readSegment(chosen.getFirst()).previousDigest()));
    }
    return chosen;
  }

  /** Drops each segment that follows a gap, if another one with its last index does not. */
  private void removeDeadEnds(NavigableMap<Long, List<NumberedObjects.Item>> itemsByLastIndex) {
    Set<Long> reachedIndexes = new HashSet<>();
    Predicate<NumberedObjects.Item> isReached =
        item ->
            item.secondNumber() <= position.index() || reachedIndexes.contains(item.secondNumber());
    itemsByLastIndex.forEach(
        (index, items) -> {
          if (items.stream().anyMatch(isReached)) {
            items.removeIf(isReached.negate());
            reachedIndexes.add(index);
          }
        });
  }

  private NumberedObjects.Item chooseByDigest(List<NumberedObjects.Item> items, long expectedDigest)
      throws IOException {
    DamagedArchiveException failure = createHistoryError(items.getFirst());
    for (NumberedObjects.Item item : items) {
      try {
        if (readSegment(item).computeDigest(item.number()) == expectedDigest) {
          return item;
        }
      } catch (DamagedArchiveException e) {
        failure = e;
      }
    }
    throw failure;
  }

  private LogSegment readSegment(NumberedObjects.Item item) throws IOException {
    LogSegment segment = readSegment(store, item.name());
    if (segment.previous().index() != item.secondNumber()
        || segment.getLastIndex() != item.number()) {
      throw DamagedArchiveException.ofDamaged(item.name(), "it has other indexes than its name");
    }
    return segment;
  }

  private static DamagedArchiveException createHistoryError(NumberedObjects.Item item) {
    return DamagedArchiveException.ofDamaged(
        item.name(), "it has other entries than the point's history");
  }

  private void applySegment(LogSegment segment) throws IOException {
    while (position.index() < segment.getLastIndex()) {
      position = segment.getPosition(position.index() + 1);
      byte[] command = segment.getEntry(position.index()).command();
      if (command.length > 0) {
        handler.applyCommand(position, command);
      }
    }
  }
}
