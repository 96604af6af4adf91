package io.twofold.runtime.system;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.twofold.runtime.Disk;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.PeerIdentity;
import io.twofold.runtime.Setting;
import io.twofold.runtime.Settings;
import io.twofold.runtime.SyncMarker;
import io.twofold.runtime.VersionRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's runtime on real threads, sockets and files. */
public final class SystemRuntime implements NodeRuntime, AutoCloseable {
  /** The exit status of a process that halts. */
  public static final int HALT_EXIT_STATUS = 70;

  private static final Logger LOG = LoggerFactory.getLogger(SystemRuntime.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  /**
   * What a runtime is started with.
   *
   * @param peerPort the port for other nodes, or 0 for any free one
   * @param certificate the identity for mutual TLS between nodes, or null for plain text
   */
  public record Options(
      String clusterId,
      int nodeId,
      String bindHost,
      int peerPort,
      Path dataDirectory,
      int loopCount,
      MeterRegistry meters,
      Settings settings,
      @Nullable NodeCertificate certificate) {
    public Options {
      if (loopCount < 1) {
        throw new IllegalArgumentException("loopCount must be positive, found " + loopCount);
      }
    }

    /** Returns options for plain text, which suits loopback only. */
    public Options(
        String clusterId,
        int nodeId,
        String bindHost,
        int peerPort,
        Path dataDirectory,
        int loopCount,
        MeterRegistry meters,
        Settings settings) {
      this(clusterId, nodeId, bindHost, peerPort, dataDirectory, loopCount, meters, settings, null);
    }

    /** A packet on a real network costs its sender and receiver far more than one on loopback. */
    int getFramesPerSecond() {
      return settings
          .get(RuntimeSettings.FRAMES_PER_SECOND)
          .orElse(isLoopback() ? 32_000 : 600 * Runtime.getRuntime().availableProcessors());
    }

    public boolean isLoopback() {
      InetAddress address = new InetSocketAddress(bindHost, 0).getAddress();
      return address != null && address.isLoopbackAddress();
    }

    long getIntervalNs(Setting<Integer> microseconds) {
      return TimeUnit.MICROSECONDS.toNanos(settings.get(microseconds));
    }
  }

  private final Options options;
  private final MemoryPlan memory;
  private final Consumer<Throwable> haltHandler;
  private final SyncMarker syncMarker;
  private final SystemDisk disk;
  private final PeerTransport transport;
  private final LoopScheduler scheduler;
  private final List<SystemEventLoop> systemLoops = new ArrayList<>();
  private final List<EventLoop> loops;
  private final List<EventLoop> followerLoops;
  private final List<ExecutorService> workers = new CopyOnWriteArrayList<>();
  private int peerPort;
  private volatile boolean closed;

  private SystemRuntime(Options options, MemoryPlan memory, Consumer<Throwable> haltHandler)
      throws IOException {
    this.memory = memory;
    memory.registerMeters(options.meters);
    this.options = options;
    this.haltHandler = haltHandler;
    this.syncMarker =
        SharedMemorySyncMarker.open(options.clusterId, options.nodeId, options.settings);
    this.disk = new SystemDisk(options.dataDirectory);
    disk.lock();
    Counter dropCounter = options.meters.counter("twofold.network.drops");
    AddressTable addresses = new AddressTable(dropCounter);
    this.transport = new PeerTransport(options, memory, addresses, createWorker("resolver", 2));
    if (options.certificate != null) {
      options.certificate.addReloadListener(transport::closeRefusedConnections);
    }
    Timer longIterationTimer = options.meters.timer("twofold.loop.long.iterations");
    // Inherited leaders run on follower loops, where a busy one delays the other acknowledgements.
    int followerLoopCount = Math.max(1, options.loopCount - 1);
    for (int i = 0; i < options.loopCount + followerLoopCount; i++) {
      Outbox outbox = new Outbox(options.nodeId, addresses, transport, dropCounter);
      SystemEventLoop loop =
          new SystemEventLoop(options.nodeId, memory, addresses, outbox, longIterationTimer);
      FunctionCounter.builder(
              "twofold.loop.busy.seconds", loop, measured -> measured.getBusyNs() / 1e9)
          .tag("loop", Integer.toString(i))
          .register(options.meters);
      systemLoops.add(loop);
    }
    this.loops = List.copyOf(systemLoops.subList(0, options.loopCount));
    this.followerLoops = List.copyOf(systemLoops.subList(options.loopCount, systemLoops.size()));
    FunctionCounter.builder(
            "twofold.network.received.messages",
            systemLoops,
            all -> all.stream().mapToLong(SystemEventLoop::getMessageCount).sum())
        .register(options.meters);
    this.scheduler =
        new LoopScheduler(systemLoops, transport, options, createThreadFactory("loop"));
  }

  /** Starts a runtime whose {@link #halt} ends the process with {@link #HALT_EXIT_STATUS}. */
  public static SystemRuntime start(Options options, MemoryPlan memory) throws IOException {
    return start(options, memory, _ -> Runtime.getRuntime().halt(HALT_EXIT_STATUS));
  }

  /** As {@link #start(Options, MemoryPlan)}, for the only node in an application's process. */
  public static SystemRuntime start(Options options) throws IOException {
    return start(options, JvmMemory.planEmbeddedNode(options.settings, 1));
  }

  /** Starts a runtime whose {@link #halt} stops its loops and then calls {@code haltHandler}. */
  public static SystemRuntime start(Options options, Consumer<Throwable> haltHandler)
      throws IOException {
    return start(options, JvmMemory.planEmbeddedNode(options.settings, 1), haltHandler);
  }

  /** As {@link #start(Options, Consumer)}, with the node's own {@code memory} plan. */
  public static SystemRuntime start(
      Options options, MemoryPlan memory, Consumer<Throwable> haltHandler) throws IOException {
    SystemRuntime runtime = new SystemRuntime(options, memory, haltHandler);
    runtime.scheduler.getThreads().forEach(loopThread -> loopThread.thread.start());
    try {
      runtime.peerPort = runtime.transport.listen();
    } catch (IOException e) {
      runtime.close();
      throw e;
    }

    return runtime;
  }

  /** Deletes the sync marker of a stopped node, as a reboot of its machine does. */
  public static void deleteSyncMarker(String clusterId, int nodeId, Settings settings)
      throws IOException {
    SharedMemorySyncMarker.delete(clusterId, nodeId, settings);
  }

  /** Deletes this machine's sync markers of a cluster whose nodes are stopped. */
  public static void deleteSyncMarkers(String clusterId, Settings settings) throws IOException {
    SharedMemorySyncMarker.deleteAll(clusterId, settings);
  }

  /** Drops all that this node sends to {@code nodeIds}, so that a test can partition a cluster. */
  public void setBlockedPeers(Set<Integer> nodeIds) {
    transport.setBlockedPeers(nodeIds);
  }

  /** Adds round trips, by peer id, to the connections that are admitted from now on. */
  public void setEmulatedRoundTripsMs(Map<Integer, Long> roundTripsMs) {
    transport.setEmulatedRoundTripsMs(roundTripsMs);
  }

  public int getPeerPort() {
    return peerPort;
  }

  /** Returns whether leading a further shard could saturate an event loop. Thread-safe. */
  public boolean hasBusyLoop() {
    return scheduler.getHeadroom().hasBusyLoop();
  }

  /** Returns whether a loop has had no time to spare lately. Thread-safe. */
  public boolean isLoopSaturated(int loopIndex) {
    return scheduler.getHeadroom().isSaturated(loopIndex);
  }

  /** Lengthens the batch intervals while the machine's cores are busy. Thread-safe. */
  public void setCpuPercent(int cpuPercent) {
    // Longer batches save most where packets are expensive.
    double maxScale = options.isLoopback() ? 2 : 5;
    scheduler.getThreads().forEach(thread -> thread.pacer.setCpuPercent(cpuPercent, maxScale));
  }

  @Override
  public int nodeId() {
    return options.nodeId;
  }

  @Override
  public List<EventLoop> loops() {
    return loops;
  }

  @Override
  public List<EventLoop> followerLoops() {
    return followerLoops;
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public SyncMarker syncMarker() {
    return syncMarker;
  }

  @Override
  public MemoryPlan getMemoryPlan(Settings settings) {
    return memory;
  }

  @Override
  public MeterRegistry meters() {
    return options.meters;
  }

  @Override
  public Executor createWorker(String name, int threadCount) {
    ExecutorService worker =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            createThreadFactory(name),
            new ThreadPoolExecutor.DiscardPolicy());
    workers.add(worker);
    return worker;
  }

  @Override
  public Executor createBatchWorker(String name) {
    // Less than a loop's interval, so that a worker that one thread feeds is ready for each batch.
    long intervalNs = options.getIntervalNs(RuntimeSettings.BATCH_INTERVAL_US) * 2 / 3;
    // The syncs of busy nodes that share a disk wait for each other, so fewer are as fast.
    long busyIntervalNs = options.isLoopback() ? intervalNs * 3 / 2 : intervalNs;
    ExecutorService worker =
        new PacedWorker(
            createThreadFactory(name),
            () ->
                (long)
                    (scheduler.getPace()
                        * (scheduler.hasLoopThreads() ? busyIntervalNs : intervalNs)));
    workers.add(worker);
    return worker;
  }

  @Override
  public void setPeerAddress(int nodeId, String host, int port) {
    if (nodeId == options.nodeId && transport.findAddress(nodeId) == null) {
      haltIfCopy(InetSocketAddress.createUnresolved(host, port));
    }
    transport.setPeerAddress(nodeId, host, port);
  }

  /** Peers would refuse a copy anyway (R42). This tells its operator why. */
  private void haltIfCopy(InetSocketAddress ownAddress) {
    AddressProbe.fetchProcessId(
        transport,
        options.nodeId,
        ownAddress,
        processId -> {
          if (processId.isPresent()
              && processId.getAsLong() != transport.getAdmission().getProcessId()) {
            String message =
                "node %d already runs at %s, so this process is a copy of it; to copy a cluster, use backup and restore"
                    .formatted(options.nodeId, AddressProbe.formatAddress(ownAddress));
            loops().getFirst().execute(() -> halt(new IllegalStateException(message)));
          }
        });
  }

  @Override
  public VersionRange getSupportedVersions() {
    return VersionRange.OF_BUILD;
  }

  @Override
  public void setIdentity(PeerIdentity identity) {
    transport.getAdmission().setIdentity(identity);
    transport.closeRefusedConnections();
    systemLoops.forEach(loop -> loop.setClusterVersion(identity.getClusterVersion()));
  }

  @Override
  public Map<Integer, PeerIdentity> getPeerIdentities() {
    return transport.getAdmission().getPeerIdentities();
  }

  @Override
  public void setRevokedCertificates(Set<String> nodeNames) {
    transport.getAdmission().setRevokedCertificates(nodeNames);
    transport.closeRefusedConnections();
  }

  @Override
  public void halt(Throwable cause) {
    if (closed) {
      LOG.debug("Ignoring a failure during shutdown", cause);
      return;
    }
    try {
      stopThreads();
      LOG.error("Node {} halts", options.nodeId, cause);
    } finally {
      haltHandler.accept(cause);
    }
  }

  /** Stops all threads, waits for them and unlocks the data directory. */
  @Override
  public void close() {
    closed = true;
    stopThreads();
    try (disk) {
      for (LoopThread loopThread : scheduler.getThreads()) {
        loopThread.thread.join(CLOSE_TIMEOUT.toMillis());
      }
      for (ExecutorService worker : workers) {
        worker.awaitTermination(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void stopThreads() {
    scheduler.getThreads().forEach(LoopThread::stop);
    workers.forEach(ExecutorService::shutdown);
  }

  private ThreadFactory createThreadFactory(String name) {
    return Thread.ofPlatform()
        .name(name + "-", 0)
        .daemon()
        .uncaughtExceptionHandler((_, failure) -> halt(failure))
        .factory();
  }
}
