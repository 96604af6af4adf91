package io.twofold.raft.log;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/** A simulated node that opens a small shared log, and all of its groups, at every start. */
final class LogFixture {
  static final int RETENTION_SIZE = 32 << 10;
  private static final Settings SETTINGS =
      Settings.DEFAULTS
          .with(LogSettings.RETENTION_SIZE.key(), RETENTION_SIZE + "B")
          .with(LogSettings.CACHE_SIZE.key(), "4KiB")
          .with(LogSettings.DISK_RESERVE.key(), "16KiB");

  final SimulatedWorld world;
  final SimulatedNode node;
  SharedLog log;

  /** Why the last start failed, or null. */
  IOException openFailure;

  private final Redundancy redundancy;

  LogFixture(long seed) {
    this(seed, Redundancy.REPLICATED);
  }

  LogFixture(long seed, Redundancy redundancy) {
    this.redundancy = redundancy;
    world = new SimulatedWorld(seed);
    node = world.addNode(1, 2, this::openLog);
  }

  private void openLog(NodeRuntime runtime) {
    try {
      openFailure = null;
      log = SharedLog.open(runtime, SETTINGS, () -> redundancy, () -> 0);
      log.listGroups().forEach(groupId -> log.openGroup(groupId, selectLoop(runtime, groupId)));
    } catch (IOException e) {
      openFailure = e;
    }
  }

  private static EventLoop selectLoop(NodeRuntime runtime, int groupId) {
    return runtime.loops().get(groupId % 2);
  }

  GroupLog getGroup(int groupId) {
    return log.openGroup(groupId, selectLoop(node.runtime(), groupId));
  }

  /** Appends an entry of term 1 whose payload follows from its index. */
  void append(int groupId, int payloadSize) {
    GroupLog group = getGroup(groupId);
    long index = group.getLastIndex() + 1;
    group.append(new LogEntry(index, 1, 0, createPayload(index, payloadSize)));
  }

  void appendAndSync(int groupId, int entryCount, int payloadSize) {
    for (int i = 0; i < entryCount; i++) {
      append(groupId, payloadSize);
      awaitSync(groupId);
    }
  }

  void awaitSync(int groupId) {
    AtomicBoolean synced = new AtomicBoolean();
    getGroup(groupId).whenSynced(() -> synced.set(true));
    world.runUntil("group " + groupId + " is synced", 5_000, synced::get);
  }

  List<LogEntry> readAll(int groupId) {
    GroupLog group = getGroup(groupId);
    AtomicReference<List<LogEntry>> result = new AtomicReference<>();
    group.read(group.getBaseIndex() + 1, Integer.MAX_VALUE, result::set);
    world.runUntil("the read returns", 5_000, () -> result.get() != null);
    // The base can rise during the read.
    return result.get().isEmpty() && group.getLastIndex() > group.getBaseIndex()
        ? readAll(groupId)
        : result.get();
  }

  static byte[] createPayload(long seed, int size) {
    byte[] payload = new byte[size];
    new SplittableRandom(seed).nextBytes(payload);
    return payload;
  }
}
