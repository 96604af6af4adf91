package io.twofold.topology.identity;

import io.twofold.model.NodeState;
import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.replication.Dependencies;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.ChecksummedFile;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.Member;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest committed position that this node has heard of each shard. With one replica, these
 * are the only evidence that another node's directory is an older copy. With more they stay empty.
 *
 * <p>Each commit is announced at once. All positions are also sent and stored once in each
 * heartbeat interval, on the first loop. The first one after an interval without any is stored at
 * once, since it alone may contradict an image of any age.
 */
public final class CommitWatermarks implements Message {
  private static final Logger logger = LoggerFactory.getLogger(CommitWatermarks.class);
  private static final int FORMAT_VERSION = 1;

  private final EventLoop loop;
  private final int address;
  private final ChecksummedFile file;
  private final Executor worker;
  private final Map<ShardId, Watermark> watermarks = new ConcurrentSkipListMap<>();

  /**
   * This directory's first commit in the last term that it led each shard. Stored, but not sent.
   */
  private final Map<ShardId, LogPosition> firstLocalCommits = new ConcurrentSkipListMap<>();

  private final AtomicBoolean isStoring = new AtomicBoolean();
  private volatile byte[] storedBytes;

  /** Whether the last heartbeat interval had nothing to store, and nothing was stored since. */
  private boolean isIdle;

  public CommitWatermarks(NodeRuntime runtime, int address) throws IOException {
    this.loop = runtime.loops().getFirst();
    this.address = address;
    this.file = new ChecksummedFile(runtime.disk(), "", "commit-watermarks");
    this.worker = runtime.createWorker("commit-watermarks", 1);
    ByteReader contents = file.read();
    if (contents != null) {
      int formatVersion = contents.readByte();
      if (formatVersion != FORMAT_VERSION) {
        throw new IOException(
            "%s has format version %d, expected %d"
                .formatted(file.getPath(), formatVersion, FORMAT_VERSION));
      }
      mergePositions(contents);
      if (contents.hasRemaining()) {
        decodePositions(contents, firstLocalCommits::put);
      }
    }
    storedBytes = toBytes();
  }

  /** Merges the positions of each sender whose node id satisfies {@code isTrusted}. */
  public void listen(IntPredicate isTrusted) {
    loop.register(
        address,
        (senderNodeId, reader) -> {
          if (isTrusted.test(senderNodeId)) {
            mergePositions(reader);
            if (isIdle) {
              storeIfChanged(toBytes());
            }
          }
        });
  }

  /** Thread-safe. */
  public LogPosition getPosition(ShardId shard) {
    return watermarks.getOrDefault(shard, Watermark.NONE).latest();
  }

  /**
   * Returns a committed position whose index this directory has reused in a later term, or null.
   * Thread-safe.
   */
  @Nullable LogPosition findOverwrittenPosition(ShardId shard) {
    return watermarks
        .getOrDefault(shard, Watermark.NONE)
        .findConflict(firstLocalCommits.getOrDefault(shard, LogPosition.ORIGIN));
  }

  /**
   * Called on {@code replicaLoop}, so that the position precedes every message that depends on it.
   */
  public void announcePosition(
      ShardId shard, LogPosition position, EventLoop replicaLoop, ClusterMetadata metadata) {
    raisePosition(shard, position);
    if (position.term() > firstLocalCommits.getOrDefault(shard, LogPosition.ORIGIN).term()) {
      firstLocalCommits.put(shard, position);
    }
    for (Member member : metadata.members()) {
      if (member.id() != loop.nodeId() && member.state() != NodeState.REMOVED) {
        replicaLoop.send(
            member.id(),
            address,
            writer -> encodePositions(List.of(Map.entry(shard, position)), writer));
      }
    }
  }

  private void raisePosition(ShardId shard, LogPosition position) {
    watermarks.compute(
        shard, (_, known) -> (known == null ? Watermark.NONE : known).withPosition(position));
  }

  /** Raises the positions to those in a shard's stored {@link Dependencies}. Thread-safe. */
  void mergeDependencies(byte[] stored, ClusterMetadata metadata) {
    Dependencies dependencies = new Dependencies();
    dependencies.mergeChunks(stored);
    for (ShardId shard : metadata.placement().keySet()) {
      if (dependencies.getTerm(shard.code()) > 0) {
        raisePosition(
            shard,
            new LogPosition(
                dependencies.getTerm(shard.code()), dependencies.getIndex(shard.code())));
      }
    }
  }

  /** Reads what {@link #encode} wrote. */
  void mergePositions(ByteReader reader) {
    decodePositions(reader, this::raisePosition);
  }

  private static void decodePositions(
      ByteReader reader, BiConsumer<ShardId, LogPosition> consumer) {
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      consumer.accept(ShardId.fromCode(reader.readVarintAsInt()), LogPosition.decode(reader));
    }
  }

  @Override
  public void encode(ByteWriter writer) {
    List<Map.Entry<ShardId, LogPosition>> positions = new ArrayList<>();
    watermarks.forEach(
        (shard, watermark) -> {
          positions.add(Map.entry(shard, watermark.latest()));
          positions.add(Map.entry(shard, watermark.previous()));
        });
    encodePositions(positions, writer);
  }

  private static void encodePositions(
      List<Map.Entry<ShardId, LogPosition>> positions, ByteWriter writer) {
    writer.writeList(
        positions,
        (entry, output) -> entry.getValue().encode(output.writeVarint(entry.getKey().code())));
  }

  public void onHeartbeatInterval(ClusterMetadata metadata) {
    if (watermarks.isEmpty()) {
      return;
    }
    List<Integer> peerIds =
        metadata.listCurrentMemberIds().stream().filter(nodeId -> nodeId != loop.nodeId()).toList();
    byte[] bytes = toBytes();
    peerIds.forEach(nodeId -> loop.send(nodeId, address, writer -> writer.writeRaw(bytes)));
    if (!peerIds.isEmpty()) {
      storeIfChanged(bytes);
    }
  }

  private void storeIfChanged(byte[] bytes) {
    isIdle = Arrays.equals(bytes, storedBytes);
    if (!isIdle && isStoring.compareAndSet(false, true)) {
      worker.execute(() -> storePositions(bytes));
    }
  }

  private void storePositions(byte[] bytes) {
    try {
      file.write(
          writer ->
              encodePositions(
                  List.copyOf(firstLocalCommits.entrySet()),
                  writer.writeByte(FORMAT_VERSION).writeRaw(bytes)));
      storedBytes = bytes;
    } catch (IOException e) {
      logger.debug("cannot store {}; retrying at the next heartbeat", file.getPath(), e);
    }
    isStoring.set(false);
  }
}
