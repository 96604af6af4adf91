package io.twofold.topology.identity;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.ChecksummedFile;
import io.twofold.topology.health.Heartbeat;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells all nodes that a coordinator shard has resumed without a commit. It may have aborted that
 * transaction's prepares on intact shards, so no other coordinator may serve. The same holds for a
 * metadata shard that has lost a member, with which no shard has compared its log. Runs on the
 * first loop. Release 0.6.0 ignores the notices.
 */
public final class CoordinatorLoss {
  private static final Logger logger = LoggerFactory.getLogger(CoordinatorLoss.class);
  private static final int NOTICE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 12;

  /** For how long a shard must have a leader, and no notice, to count as complete again. */
  private static final int RECOVERY_DELAY_MS = 3_000;

  /** Outlasts the renewal of a probe's answers, which may be older than a recorded position. */
  private static final int SUSPICION_DELAY_MS = 1_000;

  private record Suspicion(long firstTimeMs, long lastTimeMs) {}

  private final EventLoop loop;
  private final ChecksummedFile file;
  private final Executor worker;
  private final Supplier<List<Integer>> memberIds;

  /** The shards whose replica on this node has stopped. */
  private final Set<ShardId> localShards = new TreeSet<>();

  private final Map<ShardId, Suspicion> localSuspicions = new TreeMap<>();

  /** The shards that a member has suspected since the last heartbeat. */
  private final Set<ShardId> suspectedShards = new TreeSet<>();

  private volatile List<ShardId> shards;
  private volatile List<ShardId> storedShards;
  private boolean isStoring;
  private long recoveredMs;

  CoordinatorLoss(NodeRuntime runtime, Supplier<List<Integer>> memberIds) throws IOException {
    this.loop = runtime.loops().getFirst();
    this.memberIds = memberIds;
    file = new ChecksummedFile(runtime.disk(), "", "coordinator-loss");
    worker = runtime.createWorker("coordinator-loss", 1);
    ByteReader contents = file.read();
    shards = contents == null ? List.of() : contents.readList(CoordinatorLoss::decodeShard);
    storedShards = shards;
  }

  /** Returns why the node must answer no transaction, if it must not. Thread-safe. */
  public Optional<String> findWarning() {
    List<ShardId> current = shards;
    return current.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("%s has lost a commit, as on old disks, so the cluster serves no transaction."
                    + " Restart all nodes with that shard's current disks. If it still does not start, the old disks have served: restore a backup, or run `twofold cluster recover --salvage`")
                .formatted(current.getFirst()));
  }

  void listen(IntPredicate isTrusted) {
    loop.register(
        NOTICE_ADDRESS,
        (senderNodeId, reader) -> {
          if (isTrusted.test(senderNodeId)) {
            ShardId shard = decodeShard(reader);
            if (reader.readBoolean()) {
              addShard(shard);
            } else {
              suspectedShards.add(shard);
            }
          }
        });
  }

  /** Reports that this node's replica of {@code shard} has stopped for a loss. Thread-safe. */
  void onLocalLoss(ShardId shard) {
    loop.execute(
        () -> {
          localShards.add(shard);
          sendNotices(shard);
        });
  }

  /**
   * Reports that the metadata shard lacks a member. The caller repeats this at each heartbeat while
   * it has the proof. Thread-safe.
   */
  public void onLostMember() {
    loop.execute(() -> sendNotices(ShardId.METADATA));
  }

  /**
   * Reports, at each tick, that the probed logs of {@code shard} lack a recorded term. Other disks
   * may have served in that term. It counts only on nodes that know no leader. Thread-safe.
   */
  void onUnknownTerm(ShardId shard) {
    loop.execute(
        () ->
            localSuspicions.merge(
                shard,
                new Suspicion(loop.nowMs(), loop.nowMs()),
                (known, added) -> new Suspicion(known.firstTimeMs, added.lastTimeMs)));
  }

  /** {@code hasLeader} accepts the shards with a reachable leader. */
  public void onHeartbeatInterval(Predicate<ShardId> hasLeader) {
    localShards.forEach(this::sendNotices);
    localSuspicions
        .values()
        .removeIf(suspicion -> loop.nowMs() - suspicion.lastTimeMs > SUSPICION_DELAY_MS);
    localSuspicions.forEach(
        (shard, suspicion) -> {
          if (suspicion.lastTimeMs - suspicion.firstTimeMs >= SUSPICION_DELAY_MS) {
            broadcastNotice(shard, false);
          }
        });
    suspectedShards.stream().filter(hasLeader.negate()).forEach(this::addShard);
    suspectedShards.clear();
    recoveredMs = shards.stream().allMatch(hasLeader) ? recoveredMs + Heartbeat.INTERVAL_MS : 0;
    if (recoveredMs >= RECOVERY_DELAY_MS) {
      shards = List.of();
    }
    storeIfChanged();
  }

  private void sendNotices(ShardId shard) {
    addShard(shard);
    broadcastNotice(shard, true);
  }

  private void broadcastNotice(ShardId shard, boolean isCertain) {
    for (int nodeId : memberIds.get()) {
      loop.send(
          nodeId,
          NOTICE_ADDRESS,
          writer -> writer.writeVarint(shard.code()).writeBoolean(isCertain));
    }
  }

  private void addShard(ShardId shard) {
    Set<ShardId> extended = new TreeSet<>(shards);
    extended.add(shard);
    shards = List.copyOf(extended);
    recoveredMs = 0;
  }

  private void storeIfChanged() {
    List<ShardId> current = shards;
    if (isStoring || current.equals(storedShards)) {
      return;
    }
    isStoring = true;
    worker.execute(
        () -> {
          try {
            file.write(
                writer ->
                    writer.writeList(current, (shard, output) -> output.writeVarint(shard.code())));
            storedShards = current;
          } catch (IOException e) {
            logger.debug("cannot store {}; retrying at the next heartbeat", file.getPath(), e);
          }
          loop.execute(() -> isStoring = false);
        });
  }

  private static ShardId decodeShard(ByteReader reader) {
    return ShardId.fromCode(reader.readVarintAsInt());
  }
}
