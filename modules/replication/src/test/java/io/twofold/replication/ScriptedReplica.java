package io.twofold.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.raft.CampaignDelay;
import io.twofold.raft.KnownPlacement;
import io.twofold.raft.LogSummary;
import io.twofold.raft.RaftGroup;
import io.twofold.raft.RaftStatus;
import io.twofold.raft.ReplicaStatus;
import io.twofold.raft.StateMachine;
import io.twofold.raft.StateMachine.SnapshotSink;
import io.twofold.raft.StateMachine.SnapshotSource;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.storage.DamagedDataException;
import io.twofold.storage.Database;
import io.twofold.storage.KeyRange;
import io.twofold.storage.StorageEngine;
import io.twofold.storage.state.LocalStore;
import io.twofold.storage.state.MutationBatch;
import io.twofold.storage.state.StorageResources;
import io.twofold.storage.state.WarmKeyspaces;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A state machine on a simulated node, with the test in the role of Raft. */
final class ScriptedReplica implements RaftGroup {
  private static final long TIMEOUT_MS = 60_000;
  private static final ShardId SHARD = new ShardId(Role.ROW, 0);

  private final SimulatedWorld world;
  private final SimulatedNode node;
  private final List<byte[]> log = new ArrayList<>();
  private final List<Runnable> confirmations = new ArrayList<>();
  private final List<DamagedDataException> damages = new ArrayList<>();
  private StorageResources resources;
  private Database database;
  private LocalStore localStore;
  private ShardStateMachine stateMachine;
  private ReplicatedStore store;
  private int appliedCount;
  private long term;
  private boolean checkpointInProgress;
  private boolean defersWrites;

  ScriptedReplica(SimulatedWorld world, int nodeId, StorageEngine engine, Settings settings) {
    this.world = world;
    this.node = world.addNode(nodeId, runtime -> open(runtime, engine, settings));
    node.setMaxWorkerDelayMs(5);
    acquireLeadership();
  }

  private void open(NodeRuntime runtime, StorageEngine engine, Settings settings) {
    EventLoop loop = runtime.loops().getFirst();
    resources = new StorageResources(runtime, settings);
    String name = "node-" + runtime.nodeId();
    try {
      database = engine.openDatabase(name);
      localStore =
          new LocalStore(
              name, database, loop, resources, cause -> damages.add((DamagedDataException) cause));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    stateMachine =
        new ShardStateMachine(
            SHARD, loop, localStore, () -> false, _ -> {}, started -> store = started);
    stateMachine.attach(this);
    byte[] metadata = stateMachine.getCheckpointMetadata();
    appliedCount = metadata == null ? 0 : new ByteReader(metadata).readInt();
    checkpointInProgress = false;
  }

  ReplicatedStore getStore() {
    return store;
  }

  StorageResources getResources() {
    return resources;
  }

  double readGauge(String name) {
    return node.runtime().meters().get(name).gauge().value();
  }

  StateMachine getStateMachine() {
    return stateMachine;
  }

  List<DamagedDataException> getDamages() {
    return damages;
  }

  int getLogLength() {
    return log.size();
  }

  /** Makes {@link #run} leave writes deferred, as when no caller awaits them. */
  void deferWrites() {
    defersWrites = true;
  }

  /** Runs {@code task} in one loop iteration, and proposes its writes unless they are deferred. */
  void run(Runnable task) {
    if (defersWrites) {
      runWithoutAwaiting(task);
    } else {
      runAndPropose(task);
    }
  }

  private void runAndPropose(Runnable task) {
    runWithoutAwaiting(
        () -> {
          task.run();
          if (store != null) {
            store.whenDurable(() -> {});
          }
        });
  }

  /** Runs {@code task} in one loop iteration, to the iteration's end. */
  void runWithoutAwaiting(Runnable task) {
    boolean[] done = {false};
    EventLoop loop = node.loop();
    loop.execute(
        () -> {
          task.run();
          loop.runAtIterationEnd(() -> done[0] = true);
        });
    world.runUntil("the task has run", TIMEOUT_MS, () -> done[0]);
  }

  /** Starts an asynchronous call on the loop and returns its result. */
  <T> T await(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    run(() -> call.accept(results::add));
    world.runUntil("the call has returned", TIMEOUT_MS, () -> !results.isEmpty());
    return results.getFirst();
  }

  byte[] get(byte[] key) {
    return await(callback -> store.get(key, callback));
  }

  List<ReplicatedStore.Entry> scanAll() {
    applyAll();
    KeyRange range = KeyRange.USER_KEYS;
    return await(
        callback ->
            store.scan(range.from(), range.to(), Integer.MAX_VALUE, Integer.MAX_VALUE, callback));
  }

  void applyNext() {
    if (appliedCount < log.size()) {
      run(() -> stateMachine.apply(++appliedCount, log.get(appliedCount - 1)));
    }
  }

  void applyAll() {
    proposeDeferredWrites();
    applyLog();
  }

  private void applyLog() {
    while (appliedCount < log.size()) {
      applyNext();
    }
  }

  private void proposeDeferredWrites() {
    if (defersWrites) {
      runAndPropose(() -> {});
    }
  }

  void confirmAll() {
    List<Runnable> pending = List.copyOf(confirmations);
    confirmations.clear();
    run(() -> pending.forEach(Runnable::run));
  }

  /** Starts a checkpoint unless one is in progress. */
  void startCheckpoint() {
    if (!checkpointInProgress) {
      checkpointInProgress = true;
      byte[] metadata = new ByteWriter().writeInt(appliedCount).toByteArray();
      run(() -> stateMachine.checkpoint(metadata, () -> checkpointInProgress = false));
    }
  }

  boolean isCheckpointInProgress() {
    return checkpointInProgress;
  }

  void awaitCheckpoint() {
    world.runUntil("the checkpoint is durable", TIMEOUT_MS, () -> !checkpointInProgress);
  }

  /** Applies the whole log and makes it durable in a checkpoint. */
  void checkpointAll() {
    applyAll();
    awaitCheckpoint();
    startCheckpoint();
    awaitCheckpoint();
  }

  /** Loses everything but the log and the database, and replays the log. */
  void restart() {
    node.crash(CrashMode.POWER_LOSS);
    localStore.stop();
    database.close();
    node.start();
    applyLog();
    acquireLeadership();
  }

  /** Closes the store, and returns the native memory that is still in use once workers are idle. */
  long closeAndCountLeakedBytes() {
    run(localStore::stop);
    world.runFor(100);
    return resources.getPool().getUsedBytes();
  }

  void loseLeadership() {
    proposeDeferredWrites();
    confirmations.clear();
    run(stateMachine::onLeadershipLost);
  }

  /** See {@link LocalStore#pollWarmth}. */
  void pollWarmth(WarmKeyspaces keyspaces) {
    run(() -> localStore.pollWarmth(keyspaces));
  }

  /** Applies a batch of another leader. */
  void follow(MutationBatch batch) {
    log.add(batch.encode());
    applyLog();
  }

  void acquireLeadership() {
    run(() -> stateMachine.onLeadershipAcquired(++term));
  }

  /** Returns the chunks of entries that follow a declined offer of files. */
  List<byte[]> readSnapshot() {
    SnapshotSource source = await(callback -> callback.accept(stateMachine.openSnapshot()));
    await(source::readChunk);
    run(() -> source.setResponse(new byte[0]));
    List<byte[]> chunks = new ArrayList<>();
    for (byte[] chunk = await(source::readChunk); chunk != null; chunk = await(source::readChunk)) {
      chunks.add(chunk);
    }
    run(source::close);
    return chunks;
  }

  SnapshotSink writeSnapshotChunks(List<byte[]> chunks) {
    SnapshotSink sink =
        await(callback -> callback.accept(stateMachine.installSnapshot(Long.MAX_VALUE)));
    chunks.forEach(chunk -> writeChunk(sink, chunk));
    return sink;
  }

  private void writeChunk(SnapshotSink sink, byte[] chunk) {
    await(callback -> sink.writeChunk(chunk, () -> callback.accept(true)));
  }

  /** Returns whether the snapshot was installed. */
  boolean finishSnapshot(SnapshotSink sink, byte[] metadata) {
    return await(
        callback ->
            sink.finish(metadata, () -> callback.accept(true), () -> callback.accept(false)));
  }

  /** Replaces this replica's state with the checkpoint and log of {@code source}. */
  void copyFrom(ScriptedReplica source) {
    awaitCheckpoint();
    source.awaitCheckpoint();
    byte[] metadata = source.stateMachine.getCheckpointMetadata();
    SnapshotSink sink = writeSnapshotChunks(source.readSnapshot());
    loseLeadership();
    assertThat(finishSnapshot(sink, metadata)).isTrue();
    adoptLog(source, metadata);
  }

  /** Like {@link #copyFrom}, but lets the receiver answer the offer of files. */
  void copyFilesFrom(ScriptedReplica source) {
    awaitCheckpoint();
    source.awaitCheckpoint();
    SnapshotSource reader =
        source.await(callback -> callback.accept(source.stateMachine.openSnapshot()));
    SnapshotSink sink = writeSnapshotChunks(List.of(source.<byte[]>await(reader::readChunk)));
    source.run(() -> reader.setResponse(sink.getResponse()));
    for (byte[] chunk; (chunk = source.await(reader::readChunk)) != null; ) {
      writeChunk(sink, chunk);
    }
    source.run(reader::close);
    loseLeadership();
    assertThat(finishSnapshot(sink, reader.getMetadata())).isTrue();
    adoptLog(source, reader.getMetadata());
  }

  /** Leads with the log of {@code source}, after installing its snapshot at {@code metadata}. */
  void adoptLog(ScriptedReplica source, byte[] metadata) {
    List<byte[]> sourceLog = List.copyOf(source.log);
    log.clear();
    log.addAll(sourceLog);
    appliedCount = new ByteReader(metadata).readInt();
    applyLog();
    acquireLeadership();
  }

  @Override
  public long propose(byte[] command) {
    log.add(command);
    return log.size();
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    confirmations.add(callback);
  }

  @Override
  public boolean tryTakeOverLeadership() {
    return false;
  }

  @Override
  public void setCampaignDelay(CampaignDelay delay) {}

  @Override
  public void transferLeadership(int targetNodeId) {}

  @Override
  public void changeMembership(long version, List<Integer> voters) {}

  @Override
  public void addLearners(long version, List<Integer> voters) {}

  @Override
  public void proposeLast(byte[] command) {
    throw new UnsupportedOperationException();
  }

  @Override
  public byte[] encodeCheckpointMetadata(long index) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void installInheritedState(
      byte[] metadata, BiConsumer<Runnable, Runnable> installer, Runnable onEnded) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean tryCampaignForFirstTerm() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void repairLog(long index, Runnable onRepaired) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onEpochAdopted() {}

  @Override
  public ReplicaStatus getReplicaStatus() {
    return new ReplicaStatus.Active(false);
  }

  @Override
  public LogSummary describeLog() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void updatePlacement(KnownPlacement placement) {}

  @Override
  public long getIncarnation(int nodeId) {
    throw new AssertionError("the state machine does not ask for an incarnation");
  }

  @Override
  public RaftStatus getStatus() {
    throw new AssertionError("the state machine does not ask for the status");
  }

  @Override
  public void close() {}
}
