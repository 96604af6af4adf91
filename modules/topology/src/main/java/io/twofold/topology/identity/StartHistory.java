package io.twofold.topology.identity;

import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.PeerIdentity;
import io.twofold.topology.ChecksummedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a data directory that lacks a start of its node (R300). Runs on the first loop.
 *
 * <p>A start whose replicas have recovered stores a random id, and then sends it to the members.
 * Each stores the latest id of every node, and presents those in its handshake, so a starting node
 * knows them before its first message. Release 0.7.0 ignores the message, attributes and file.
 */
final class StartHistory {
  private static final Logger logger = LoggerFactory.getLogger(StartHistory.class);
  private static final int ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 13;
  private static final int FORMAT_VERSION = 1;
  private static final String ATTRIBUTE_PREFIX = "last_start_of_node_";
  private static final int RETAINED_START_COUNT = 32;
  private static final int HEARTBEATS_PER_ANNOUNCEMENT = 10;

  /** {@code number} exceeds that of every earlier start that the directory has. */
  private record Start(long number, long id) {
    static Start decode(ByteReader reader) {
      return new Start(reader.readVarint(), reader.readLong());
    }

    static Start parseText(String text) {
      String[] fields = text.split("/", 2);
      return new Start(Long.parseLong(fields[0]), Long.parseUnsignedLong(fields[1], 16));
    }

    void encode(ByteWriter writer) {
      writer.writeVarint(number).writeLong(id);
    }

    String toText() {
      return number + "/" + Long.toHexString(id);
    }

    /** Is also true if {@code starts} no longer reach back to this one. */
    boolean isIncludedIn(List<Start> starts) {
      return starts.contains(this) || number <= findLastNumber(starts) - RETAINED_START_COUNT;
    }
  }

  private final EventLoop loop;
  private final NodeIdentity identity;
  private final Supplier<List<Integer>> memberIds;
  private final ChecksummedFile file;
  private final Executor worker;
  private final Map<Integer, Start> peerStarts = new TreeMap<>();

  /** The stored starts of this node, the latest last. */
  private volatile List<Start> ownStarts = List.of();

  private volatile IntPredicate isTrusted = _ -> false;
  private volatile boolean lackedStartAtLastHeartbeat;
  private boolean hasRecordedStart;
  private boolean hasUnstoredPeerStart;
  private boolean isStoring;
  private long heartbeatCount;

  StartHistory(NodeRuntime runtime, NodeIdentity identity, Supplier<List<Integer>> memberIds)
      throws IOException {
    this.loop = runtime.loops().getFirst();
    this.identity = identity;
    this.memberIds = memberIds;
    file = new ChecksummedFile(runtime.disk(), "", "starts");
    worker = runtime.createWorker("start-history", 1);
    ByteReader contents = file.read();
    if (contents != null && contents.readByte() == FORMAT_VERSION) {
      ownStarts = contents.readList(Start::decode);
      for (int count = contents.readVarintAsInt(); count > 0; count--) {
        rememberStart(contents.readVarintAsInt(), Start.decode(contents));
      }
    }
  }

  void listen(IntPredicate isTrustedNode) {
    isTrusted = isTrustedNode;
    loop.register(
        ADDRESS, (nodeId, reader) -> onAnnouncement(nodeId, reader.readList(Start::decode)));
  }

  /** Returns why no replica may resume without a recovered majority, or null. Thread-safe. */
  @Nullable String findWaitReason() {
    return listMissingStarts().isEmpty()
        ? null
        : "the data directory is an older copy: it lacks a start of this node that a peer has recorded, and must catch up from a current majority";
  }

  /** Like {@link #findWaitReason}, but cheap. Thread-safe. */
  boolean lacksStart() {
    return lackedStartAtLastHeartbeat;
  }

  /**
   * @param areReplicasActive whether every replica that is placed on this node is active
   * @param isAnyProbeWaived whether one of them rests on its sync marker, which a missing start
   *     refutes
   */
  void onHeartbeatInterval(boolean areReplicasActive, boolean isAnyProbeWaived) {
    List<Start> missing = listMissingStarts();
    lackedStartAtLastHeartbeat = !missing.isEmpty();
    boolean recordsStart =
        areReplicasActive && (missing.isEmpty() ? !hasRecordedStart : !isAnyProbeWaived);
    if (!isStoring && (recordsStart || hasUnstoredPeerStart)) {
      storeStarts(recordsStart ? appendStart(missing) : ownStarts);
    }
    if (++heartbeatCount % HEARTBEATS_PER_ANNOUNCEMENT == 0 && areReplicasActive) {
      announceStarts();
    }
  }

  private List<Start> appendStart(List<Start> missing) {
    List<Start> starts = new ArrayList<>(ownStarts);
    starts.addAll(missing);
    long number = findLastNumber(starts) + 1;
    starts.add(new Start(number, loop.random().nextLong()));
    return starts.stream().filter(start -> start.number > number - RETAINED_START_COUNT).toList();
  }

  private static long findLastNumber(List<Start> starts) {
    return starts.stream().mapToLong(Start::number).max().orElse(0);
  }

  private List<Start> listMissingStarts() {
    List<Start> starts = ownStarts;
    return memberIds.get().stream()
        .filter(nodeId -> isTrusted.test(nodeId))
        .flatMap(nodeId -> identity.findMatchingPeer(nodeId).stream())
        .map(PeerIdentity::attributes)
        .map(attributes -> attributes.get(ATTRIBUTE_PREFIX + loop.nodeId()))
        .filter(Objects::nonNull)
        .map(Start::parseText)
        .filter(start -> !start.isIncludedIn(starts))
        .distinct()
        .toList();
  }

  private void announceStarts() {
    if (hasRecordedStart) {
      Message announcement = writer -> writer.writeList(ownStarts, Start::encode);
      memberIds.get().stream()
          .filter(nodeId -> nodeId != loop.nodeId())
          .forEach(nodeId -> loop.send(nodeId, ADDRESS, announcement));
    }
  }

  private void onAnnouncement(int nodeId, List<Start> starts) {
    Start known = peerStarts.get(nodeId);
    if (isTrusted.test(nodeId)
        && (known == null || (known.isIncludedIn(starts) && !known.equals(starts.getLast())))) {
      rememberStart(nodeId, starts.getLast());
      hasUnstoredPeerStart = true;
    }
  }

  private void rememberStart(int nodeId, Start start) {
    peerStarts.put(nodeId, start);
    identity.presentAttribute(ATTRIBUTE_PREFIX + nodeId, start.toText());
  }

  private void storeStarts(List<Start> starts) {
    ByteWriter contents = new ByteWriter();
    contents
        .writeByte(FORMAT_VERSION)
        .writeList(starts, Start::encode)
        .writeVarint(peerStarts.size());
    peerStarts.forEach((nodeId, start) -> start.encode(contents.writeVarint(nodeId)));
    isStoring = true;
    hasUnstoredPeerStart = false;
    worker.execute(
        () -> {
          try {
            file.write(writer -> writer.writeRaw(contents.toByteArray()));
            loop.execute(() -> onStored(starts));
          } catch (IOException e) {
            logger.debug("cannot store {}; retrying at the next heartbeat", file.getPath(), e);
            loop.execute(
                () -> {
                  isStoring = false;
                  hasUnstoredPeerStart = true;
                });
          }
        });
  }

  private void onStored(List<Start> starts) {
    isStoring = false;
    if (!starts.equals(ownStarts)) {
      ownStarts = starts;
      hasRecordedStart = true;
      announceStarts();
    }
  }
}
