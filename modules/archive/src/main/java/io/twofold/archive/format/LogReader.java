package io.twofold.archive.format;

import io.twofold.archive.store.ObjectStore;
import io.twofold.raft.LogPosition;
import java.io.IOException;
import java.util.OptionalLong;

/** One pass over a range of a chain. See {@link ShardArchive#readLog}. */
final class LogReader {
  /** A segment has at least one entry, which holds all writes of a loop iteration. */
  private static final int MAX_SEGMENT_BYTES = 1 << 30;

  private final ObjectStore store;
  private final NumberedObjects chain;
  private final LogPosition end;
  private final ShardArchive.CommandHandler handler;
  private final long expectedDigest;
  private LogPosition position;

  /** The digest up to {@link #position}, once a segment was read. */
  private OptionalLong digest = OptionalLong.empty();

  /** The last index before the segments that were skipped since {@link #position} last advanced. */
  private long gapEndIndex;

  LogReader(
      ObjectStore store,
      NumberedObjects chain,
      LogPosition start,
      ChainEnd chainEnd,
      ShardArchive.CommandHandler handler) {
    this.store = store;
    this.chain = chain;
    this.position = start;
    this.end = chainEnd.position();
    this.expectedDigest = chainEnd.digest();
    this.handler = handler;
    this.gapEndIndex = end.index();
  }

  void readCommands() throws IOException {
    if (position.index() < end.index()) {
      chain.visitFrom(position.index() + 1, this::visitSegment);
    }
    if (position.index() < end.index()) {
      throw DamagedArchiveException.ofMissing(chain.getName(gapEndIndex, position.index()));
    }
    if (!position.equals(end)) {
      throw DamagedArchiveException.ofDamaged(
          chain.getName(end.index()), "the log ends at %s, expected %s".formatted(position, end));
    }
  }

  private boolean visitSegment(NumberedObjects.Item item) throws IOException {
    long previousIndex = item.secondNumber();
    if (previousIndex > position.index()) {
      gapEndIndex = Math.min(gapEndIndex, previousIndex);
    } else if (item.number() > position.index()) {
      LogSegment segment =
          ObjectCodec.decodeObject(
              item.name(),
              ObjectCodec.openObject(store, item.name()),
              MAX_SEGMENT_BYTES,
              LogSegment::decode);
      if (segment.previous().index() != previousIndex
          || segment.getLastIndex() != item.number()
          || !segment.getPosition(position.index()).equals(position)
          || (digest.isPresent()
              && digest.getAsLong() != segment.computeDigest(position.index()))) {
        throw DamagedArchiveException.ofDamaged(item.name(), "it does not continue " + position);
      }
      applySegment(segment);
      digest = OptionalLong.of(segment.computeDigest(position.index()));
      if (position.index() == end.index() && digest.getAsLong() != expectedDigest) {
        throw DamagedArchiveException.ofDamaged(
            item.name(), "it has other entries than the point's history");
      }
      gapEndIndex = end.index();
    }
    return position.index() < end.index();
  }

  private void applySegment(LogSegment segment) throws IOException {
    while (position.index() < Math.min(segment.getLastIndex(), end.index())) {
      position = segment.getPosition(position.index() + 1);
      byte[] command = segment.getEntry(position.index()).command();
      if (command.length > 0) {
        handler.applyCommand(position, command);
      }
    }
  }
}
