package io.twofold.experiments;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.twofold.experiments.CheckinRecords.Workload;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.ReadResult;
import io.twofold.runtime.Settings;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.storage.Directories;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.storage.StorageEngine;
import io.twofold.storage.state.LeaderState;
import io.twofold.storage.state.LocalStore;
import io.twofold.storage.state.MutationBatch;
import io.twofold.storage.state.StorageResources;
import io.twofold.storage.state.WarmKeyspaces;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Plays the storage of one node at a fixed rate, with real threads and RocksDB but no log or
 * network. The node has the budgets of a 2 GiB heap, leads a third of its shards, and is the warm
 * follower of another third. It prints the CPU time of each kind of thread for one operation, which
 * is a check-in or one of its three rows.
 *
 * <p>Linux only. Arguments: a {@link Workload}, operations a second, seconds.
 */
public final class ApplyBenchmark {
  private static final int REPORT_INTERVAL_MS = 15_000;
  private static final int ITERATION_MS = 2;
  private static final int MAX_QUEUED_ITERATION_COUNT = 100;

  /** The iterations from a read to its write, and from a proposal to its commit. */
  private static final int DELAY_ITERATION_COUNT = 3;

  /** About the time in which a node's log reaches its retention size. */
  private static final int MIN_CHECKPOINT_INTERVAL_MS = 10_000;

  private static final Settings SETTINGS =
      Settings.DEFAULTS
          .with("memtable_memory", "512MiB")
          .with("read_cache_memory", "410MiB")
          .with("block_cache_memory", "307MiB");

  private enum Call {
    READ,
    PUT,
    APPEND,
    PUT_TRANSIENT,
    DELETE_TRANSIENT
  }

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Call[] CALLS = Call.values();

  private static final ByteSlice NO_VALUE = new ByteSlice();

  private final Workload workload;
  private final EventLoop loop;
  private final List<Replica> replicas = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Semaphore iterationPermits = new Semaphore(MAX_QUEUED_ITERATION_COUNT);
  private final MutationBatch followerBatch = new MutationBatch();
  private final ByteWriter calls = new ByteWriter();
  private final ByteSlice key = new ByteSlice();
  private final ByteSlice value = new ByteSlice();
  private final ByteWriter output = new ByteWriter();
  private volatile long longestCallNanos;
  private volatile boolean wasCongested;

  private final class Replica {
    final LocalStore store;
    final CheckinRecords records;
    final ArrayDeque<int[]> readVehicles = new ArrayDeque<>();
    final ArrayDeque<byte[]> proposals = new ArrayDeque<>();
    @Nullable LeaderState leader;
    int loadedVehicleCount;
    long segmentNumber;
    long checkpointDueMs = drawCheckpointTimeMs();
    boolean isCheckpointRunning;
    @Nullable WarmKeyspaces warmKeyspaces;

    Replica(LocalStore store, CheckinRecords records) {
      this.store = store;
      this.records = records;
    }

    /** Returns a leader's calls or a follower's log entry for one iteration. Not on the loop. */
    byte[] createInput(int operationCount) {
      calls.truncate(0);
      followerBatch.clear();
      int[] vehicles = new int[operationCount];
      for (int i = 0; i < operationCount; i++) {
        boolean isLoading = loadedVehicleCount < records.getVehicleCount();
        vehicles[i] = isLoading ? loadedVehicleCount++ : records.chooseVehicle();
        addCall(Call.READ, records.createKey(1, vehicles[i]), NO_VALUE);
        if (workload == Workload.DOCUMENTS && random.nextInt(20) == 0) {
          addCall(Call.READ, records.createKey(2, records.chooseVehicle()), NO_VALUE);
        }
      }
      readVehicles.add(vehicles);
      if (readVehicles.size() > DELAY_ITERATION_COUNT) {
        for (int vehicle : readVehicles.remove()) {
          records.write(
              vehicle,
              (recordKey, bytes) -> addCall(Call.PUT, recordKey, bytes),
              (recordKey, bytes) -> addCall(Call.APPEND, recordKey, bytes));
        }
      }
      int segmentBytes = operationCount * (workload == Workload.DOCUMENTS ? 160 : 45);
      ByteSlice segment = records.createValue(segmentBytes / 3, segmentBytes);
      addCall(Call.PUT_TRANSIENT, createSegmentKey(++segmentNumber), segment);
      addCall(
          Call.DELETE_TRANSIENT, createSegmentKey(segmentNumber - DELAY_ITERATION_COUNT), NO_VALUE);
      return leader == null ? followerBatch.encode() : calls.toByteArray();
    }

    void addCall(Call call, byte[] recordKey, ByteSlice bytes) {
      if (leader != null) {
        calls.writeEnum(call).writeBytes(recordKey).writeBytes(bytes);
        return;
      }
      switch (call) {
        case READ -> {}
        case PUT -> followerBatch.put(ByteSlice.of(recordKey), bytes);
        case APPEND -> followerBatch.append(ByteSlice.of(recordKey), bytes);
        case PUT_TRANSIENT -> followerBatch.putTransient(ByteSlice.of(recordKey), bytes);
        case DELETE_TRANSIENT -> followerBatch.deleteTransient(ByteSlice.of(recordKey));
      }
    }

    void runIteration(byte[] input) {
      if (leader == null) {
        store.pollWarmth(warmKeyspaces);
        store.apply(input);
      } else {
        runCalls(leader, new ByteReader(input));
        proposals.add(leader.closeBatch());
        if (proposals.size() > DELAY_ITERATION_COUNT) {
          store.apply(proposals.remove());
          leader.onBatchApplied();
        }
      }
      if (store.isCongested()) {
        wasCongested = true;
      }
      if (!isCheckpointRunning && (store.needsCheckpoint() || loop.nowMs() > checkpointDueMs)) {
        isCheckpointRunning = true;
        checkpointDueMs = drawCheckpointTimeMs();
        store.writeCheckpoint(new byte[1], () -> isCheckpointRunning = false);
      }
    }

    void runCalls(LeaderState state, ByteReader reader) {
      while (reader.hasRemaining()) {
        Call call = reader.readEnum(CALLS);
        reader.readBytes(key);
        reader.readBytes(value);
        switch (call) {
          case READ -> read(state);
          case PUT -> state.put(key, value);
          case APPEND -> state.append(key, value);
          case PUT_TRANSIENT -> state.putTransient(key, value);
          case DELETE_TRANSIENT -> state.deleteTransient(key);
        }
      }
    }

    void read(LeaderState state) {
      output.truncate(0);
      if (state.readFromMemory(key, output) == ReadResult.UNKNOWN) {
        state.get(key.toByteArray(), _ -> {});
      }
    }
  }

  private ApplyBenchmark(Workload workload, EventLoop loop) {
    this.workload = workload;
    this.loop = loop;
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("apply-benchmark");
    String clusterId = UUID.randomUUID().toString();
    SystemRuntime.Options options =
        new SystemRuntime.Options(
            clusterId, 0, "127.0.0.1", 0, directory, 1, new SimpleMeterRegistry(), SETTINGS);
    try (StorageEngine engine = RocksStorageEngine.open(directory.resolve("stores"), SETTINGS);
        SystemRuntime runtime = SystemRuntime.start(options)) {
      ApplyBenchmark benchmark =
          new ApplyBenchmark(Workload.valueOf(arguments[0]), runtime.loops().getFirst());
      int rate = Integer.parseInt(arguments[1]);
      benchmark.openReplicas(runtime, engine, rate);
      for (int ms = 0; ms < Integer.parseInt(arguments[2]) * 1000; ms += REPORT_INTERVAL_MS) {
        double readCount = runtime.meters().counter("twofold.storage.disk.reads").count();
        benchmark.runPeriod(rate);
        readCount = runtime.meters().counter("twofold.storage.disk.reads").count() - readCount;
        System.out.printf(" %.0f disk reads/s%n", readCount * 1000 / REPORT_INTERVAL_MS);
      }
      benchmark.measureFailover();
    } finally {
      SystemRuntime.deleteSyncMarkers(clusterId, SETTINGS);
      Directories.deleteRecursively(directory);
    }
  }

  private void openReplicas(SystemRuntime runtime, StorageEngine engine, int rate)
      throws IOException {
    StorageResources resources = new StorageResources(runtime, SETTINGS);
    int shardCount = workload == Workload.DOCUMENTS ? 32 : workload == Workload.ROWS ? 16 : 3;
    int keyCount = workload == Workload.ROWS ? 4_000_000 : 2_000_000;
    for (int shard = 0; shard < shardCount; shard++) {
      String name = "shard-" + shard;
      replicas.add(
          new Replica(
              new LocalStore(name, engine.openDatabase(name), loop, resources, runtime::halt),
              new CheckinRecords(
                  workload, keyCount / shardCount, rate / 1000 / shardCount, random)));
      if (shard % 3 == 0) {
        LeaderState leader = replicas.getLast().store.beginLeadership();
        replicas.getLast().leader = leader;
        if (shardCount == 3) {
          leader.excludeFromCache(1);
        }
      } else if (shard % 3 == 1) {
        replicas.getLast().warmKeyspaces =
            shardCount == 3
                ? WarmKeyspaces.NONE
                : new WarmKeyspaces(List.of((byte) 1, (byte) 2), List.of((byte) 1));
      }
    }
  }

  private void runPeriod(int rate) throws IOException {
    ThreadCosts start = ThreadCosts.read();
    long startBytes = CheckpointBenchmark.readWrittenBytes();
    long startNanos = System.nanoTime();
    int countPerReplica = rate / 1000 * ITERATION_MS / replicas.size();
    longestCallNanos = 0;
    wasCongested = false;
    for (int ms = 0; ms < REPORT_INTERVAL_MS; ms += ITERATION_MS) {
      List<byte[]> inputs =
          replicas.stream().map(each -> each.createInput(countPerReplica)).toList();
      LockSupport.parkNanos(startNanos + ms * 1_000_000L - System.nanoTime());
      iterationPermits.acquireUninterruptibly();
      loop.execute(() -> runIteration(inputs));
    }
    long count = (long) countPerReplica * replicas.size() * (REPORT_INTERVAL_MS / ITERATION_MS);
    System.out.printf("%.0f/s:", count * 1e9 / (System.nanoTime() - startNanos));
    ThreadCosts.read()
        .computeAverageSince(start, count)
        .byKind()
        .forEach(
            (kind, cost) -> {
              if (cost.cpuNanos() >= 5 && !kind.equals("main/main")) {
                System.out.printf(" %s %.0f ns,", kind.replaceAll(".*[/-]", ""), cost.cpuNanos());
              }
            });
    System.out.printf(
        " %d bytes written, longest call %.1f ms of CPU,%s",
        (CheckpointBenchmark.readWrittenBytes() - startBytes) / count,
        longestCallNanos / 1e6,
        wasCongested ? " CONGESTED," : "");
  }

  private void runIteration(List<byte[]> inputs) {
    long longestNanos = longestCallNanos;
    long startNanos = THREADS.getCurrentThreadCpuTime();
    for (int i = 0; i < replicas.size(); i++) {
      replicas.get(i).runIteration(inputs.get(i));
      long endNanos = THREADS.getCurrentThreadCpuTime();
      longestNanos = Math.max(longestNanos, endNanos - startNanos);
      startNanos = endNanos;
    }
    longestCallNanos = longestNanos;
    iterationPermits.release();
  }

  /** Prints how long the loop needs to make every follower a leader that has served one read. */
  private void measureFailover() {
    iterationPermits.acquireUninterruptibly();
    loop.execute(
        () -> {
          long startNanos = System.nanoTime();
          key.wrap(replicas.getFirst().records.createKey(1, 0));
          replicas.stream()
              .filter(replica -> replica.leader == null)
              .forEach(replica -> replica.read(replica.store.beginLeadership()));
          System.out.printf("failover: %.1f ms%n", (System.nanoTime() - startNanos) / 1e6);
          replicas.forEach(replica -> replica.store.stop());
          iterationPermits.release();
        });
    iterationPermits.acquireUninterruptibly(MAX_QUEUED_ITERATION_COUNT);
  }

  private long drawCheckpointTimeMs() {
    return loop.nowMs()
        + loop.random().nextInt(MIN_CHECKPOINT_INTERVAL_MS, 2 * MIN_CHECKPOINT_INTERVAL_MS);
  }

  private static byte[] createSegmentKey(long number) {
    return new ByteWriter().writeByte(3).writeLong(number).toByteArray();
  }
}
