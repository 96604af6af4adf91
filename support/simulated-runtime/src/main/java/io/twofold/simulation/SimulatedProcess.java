package io.twofold.simulation;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.Disk;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MessageGroup;
import io.twofold.runtime.MessageHandler;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.PeerIdentity;
import io.twofold.runtime.Settings;
import io.twofold.runtime.SyncMarker;
import io.twofold.runtime.VersionRange;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One run of a node's program, from a start to the next crash or halt. */
final class SimulatedProcess implements NodeRuntime {
  private record Registration(SimulatedLoop loop, MessageHandler handler) {}

  private final SimulatedWorld world;
  private final SimulatedNode node;
  private final SplittableRandom random;
  private final List<EventLoop> loops;
  private final List<EventLoop> followerLoops;
  private final long monotonicOriginMs;
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final Int2ObjectOpenHashMap<Registration> registrations = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<EventQueue.Event> deferredEvents = new ArrayDeque<>();
  private final ByteWriter receiveBuffer = new ByteWriter();
  private final Map<Integer, PeerIdentity> peerIdentities = new TreeMap<>();
  private final VersionRange supportedVersions;
  private PeerIdentity identity = PeerIdentity.UNSET;
  private @Nullable List<Runnable> workerResults;
  private @Nullable MemoryPlan memory;
  private boolean stopped;
  private boolean paused;

  SimulatedProcess(
      SimulatedWorld world, SimulatedNode node, int loopCount, SplittableRandom random) {
    this.world = world;
    this.node = node;
    this.supportedVersions = node.getInstalledRelease();
    this.random = random;
    this.monotonicOriginMs = random.nextLong(1_000, 1_000_000_000);
    List<EventLoop> created = new ArrayList<>();
    for (int i = 0; i < loopCount; i++) {
      created.add(new SimulatedLoop(this, world.network(), random.split()));
    }
    this.loops = List.copyOf(created);
    this.followerLoops =
        List.of(new SimulatedLoop(this, world.network(), new SplittableRandom(monotonicOriginMs)));
  }

  @Override
  public int nodeId() {
    return node.id();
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
    return node.disk();
  }

  @Override
  public SyncMarker syncMarker() {
    return node.syncMarker();
  }

  @Override
  public MemoryPlan getMemoryPlan(Settings settings) {
    if (memory == null) {
      memory = MemoryPlan.createSimulated(settings);
    }
    return memory;
  }

  @Override
  public MeterRegistry meters() {
    return meters;
  }

  @Override
  public Executor createWorker(String name, int threadCount) {
    return new SimulatedWorker(this, threadCount, () -> node.isWorkerBlocked(name));
  }

  /** Does nothing, because the simulated network routes by node id. */
  @Override
  public void setPeerAddress(int nodeId, String host, int port) {}

  @Override
  public VersionRange getSupportedVersions() {
    return supportedVersions;
  }

  @Override
  public void setIdentity(PeerIdentity newIdentity) {
    identity = world.intern(newIdentity);
  }

  PeerIdentity getIdentity() {
    return identity;
  }

  @Override
  public Map<Integer, PeerIdentity> getPeerIdentities() {
    return Collections.unmodifiableMap(peerIdentities);
  }

  /** Does nothing, because the simulated network has no certificates. */
  @Override
  public void setRevokedCertificates(Set<String> nodeNames) {}

  @Override
  public void halt(Throwable cause) {
    if (!stopped) {
      node.crash(CrashMode.PROCESS_KILL);
      world.onHalt(node, cause);
    }
  }

  long nowMs() {
    return monotonicOriginMs + world.nowMs();
  }

  long wallClockMs() {
    return node.wallClockMs();
  }

  Cancellable scheduleUs(long delayUs, Runnable task) {
    return world.events().add(delayUs, this, task);
  }

  /** Draws the time before a worker task takes effect, or from then until its results arrive. */
  long drawWorkerDelayUs() {
    return random.nextLong(node.maxWorkerDelayUs() / 2 + 1);
  }

  /** Runs code of this process, and halts the process if it throws. */
  void run(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      world.runTask(task, workerResults == null);
    } catch (RuntimeException | Error failure) {
      halt(failure);
    }
  }

  /** Runs a worker task and returns the {@link EventLoop#execute} calls that it made. */
  List<Runnable> runWorkerTask(Runnable task) {
    List<Runnable> results = new ArrayList<>(2);
    workerResults = results;
    run(task);
    workerResults = null;
    return results;
  }

  void submit(SimulatedLoop loop, Runnable task) {
    if (workerResults == null) {
      loop.enqueue(task);
    } else {
      workerResults.add(() -> loop.enqueue(task));
    }
  }

  void checkNotOnWorker() {
    Invariants.check(workerResults == null, "a worker calls only execute and register on a loop");
  }

  Cancellable register(int address, SimulatedLoop loop, MessageHandler handler) {
    Registration registration = new Registration(loop, handler);
    registrations.put(Objects.checkIndex(address, 1 << 20), registration);
    return () -> registrations.remove(address, registration);
  }

  void receive(Envelope envelope) {
    if (paused) {
      scheduleUs(0, () -> dispatch(envelope));
    } else {
      run(() -> dispatch(envelope));
    }
  }

  /** Models the handshake, which two live processes exchange and no delayed message can replay. */
  private void exchangeIdentities(int peerNodeId) {
    SimulatedNode peerNode = world.getNode(peerNodeId);
    if (peerNodeId != nodeId()
        && peerNode.isRunning()
        && peerNode.runtime() instanceof SimulatedProcess peer) {
      peerIdentities.put(peerNodeId, peer.identity);
      peer.peerIdentities.put(nodeId(), identity);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Identities are interned.
  private void dispatch(Envelope envelope) {
    PeerIdentity senderIdentity = envelope.senderIdentity();
    if (senderIdentity != null) {
      exchangeIdentities(envelope.senderNodeId());
      if (senderIdentity != identity && !senderIdentity.matches(identity)) {
        return;
      }

      Invariants.check(
          senderIdentity.getClusterVersion() <= supportedVersions.max(),
          "the receiver's release supports the cluster version of a message");
    }
    Registration registration = registrations.get(envelope.address());
    if (registration != null && envelope.segments() != null) {
      registration.handler.onMessage(envelope.senderNodeId(), envelope.openReader());
    } else if (registration != null) {
      // Reusing one buffer, at an offset, exposes a handler that keeps or misreads the array.
      byte[] payload = envelope.payload();
      receiveBuffer.truncate(0);
      receiveBuffer.writeInt(payload.length).writeRaw(payload);
      MessageGroup group = new MessageGroup();
      group.reset(receiveBuffer.array());
      group.add(0);
      registration.handler.preload(group);
      registration.handler.onMessage(envelope.senderNodeId(), group.read(0));
    }
  }

  boolean isStopped() {
    return stopped;
  }

  void stop() {
    stopped = true;
    paused = false;
    deferredEvents.clear();
  }

  boolean isPaused() {
    return paused;
  }

  void pause() {
    paused = true;
  }

  void defer(EventQueue.Event event) {
    deferredEvents.add(event);
  }

  void resume() {
    paused = false;
    while (!deferredEvents.isEmpty()) {
      world.events().add(0, null, deferredEvents.remove()::run);
    }
  }

  void addCountersTo(Map<String, Long> totals) {
    meters.forEachMeter(
        meter -> {
          if (meter instanceof Counter counter) {
            totals.merge(counter.getId().getName(), (long) counter.count(), Long::sum);
          }
        });
  }

  int getLimit(InternalLimit limit) {
    return world.getLimit(limit);
  }

  void reportDefect(RuntimeException failure) {
    world.reportDefect(failure);
  }
}
