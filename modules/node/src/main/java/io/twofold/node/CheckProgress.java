package io.twofold.node;

import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ValueCodec;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How far the checks of pending constraints have come on any node, so that another node, or this
 * one under other schemas, continues there (R164). A lost message only repeats pages. Thread-safe.
 */
final class CheckProgress {
  private static final int MAX_POSITION_COUNT = 64;

  /**
   * The end of the records that violate nothing.
   *
   * @param lastKey the key of the last of them
   */
  record Position(String cursor, List<Value> lastKey) {}

  private final EventLoop loop;
  private final Supplier<List<Integer>> memberIds;
  private final SequencedMap<ByteKey, Position> positionsByCheck = new LinkedHashMap<>();

  CheckProgress(EventLoop loop, Supplier<List<Integer>> memberIds) {
    this.loop = loop;
    this.memberIds = memberIds;
    loop.execute(
        () ->
            loop.register(Endpoint.CHECK_PROGRESS_NODE_ADDRESS, (_, reader) -> onMessage(reader)));
  }

  synchronized @Nullable Position findPosition(RunningChecks.Key key) {
    return positionsByCheck.get(encodeKey(key));
  }

  void publishPosition(RunningChecks.Key key, Position position) {
    ByteKey check = encodeKey(key);
    putPosition(check, position);
    if (Feature.CHECK_PROGRESS.isEnabledAt(loop.getClusterVersion())) {
      Message message =
          writer ->
              writer
                  .writeBytes(check.bytes())
                  .writeString(position.cursor)
                  .writeList(position.lastKey, ValueCodec::encode);
      loop.execute(
          () ->
              memberIds.get().stream()
                  .filter(nodeId -> nodeId != loop.nodeId())
                  .forEach(
                      nodeId -> loop.send(nodeId, Endpoint.CHECK_PROGRESS_NODE_ADDRESS, message)));
    }
  }

  private void onMessage(ByteReader reader) {
    putPosition(
        new ByteKey(reader.readBytes()),
        new Position(reader.readString(), reader.readList(ValueCodec::decode)));
  }

  private synchronized void putPosition(ByteKey check, Position position) {
    positionsByCheck.putLast(check, position);
    if (positionsByCheck.size() > MAX_POSITION_COUNT) {
      positionsByCheck.pollFirstEntry();
    }
  }

  /** Omits the index's column names, since a rename changes no record. */
  private static ByteKey encodeKey(RunningChecks.Key key) {
    return new ByteKey(
        new ByteWriter()
            .writeVarint(key.storeId())
            .writeVarint(key.index().id())
            .writeEnum(key.index().phase())
            .writeList(key.parentRows(), (value, writer) -> writer.writeVarint(value))
            .toByteArray());
  }
}
