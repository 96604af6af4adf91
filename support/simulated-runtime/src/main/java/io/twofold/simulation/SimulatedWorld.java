package io.twofold.simulation;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.Cancellable;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.PeerIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Simulated machines that share a clock and a network.
 *
 * {@snippet :
 * SimulatedWorld world = new SimulatedWorld(seed);
 * SimulatedNode node = world.addNode(1, runtime -> startReplica(runtime));
 * world.runUntil("a leader is elected", 5_000, () -> hasLeader());
 * node.crash(CrashMode.POWER_LOSS);
 * node.start();
 * world.runFor(1_000);
 * }
 *
 * <p>Between runs a test may call protocol objects directly, as if it were on their loop. If a node
 * halts for any cause other than an injected disk failure, the run throws {@link AssertionError}.
 */
public final class SimulatedWorld {
  /** The Unix time at which every world begins. */
  public static final long START_WALL_CLOCK_MS = 1_800_000_000_000L;

  private final long seed;
  private final EventQueue events = new EventQueue();
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final NavigableMap<Integer, SimulatedNode> nodes = new TreeMap<>();
  private final Map<PeerIdentity, PeerIdentity> identities = new HashMap<>();
  private BiConsumer<SimulatedNode, Throwable> haltHandler = this::failOnHalt;
  private Consumer<RuntimeException> defectHandler =
      defect -> {
        throw new AssertionError("a computation on a request's data failed", defect);
      };
  private ToIntFunction<InternalLimit> limits = InternalLimit::defaultValue;
  private @Nullable AllocationLimit allocationLimit;
  private @Nullable AssertionError failure;

  public SimulatedWorld(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(events, random.split(), nodes::get);
  }

  /** Adds and starts a node with one loop. {@code program} runs at every start of the node. */
  public SimulatedNode addNode(int nodeId, Consumer<NodeRuntime> program) {
    return addNode(nodeId, 1, program);
  }

  /** Adds and starts a node. {@code program} runs at every start of the node. */
  public SimulatedNode addNode(int nodeId, int loopCount, Consumer<NodeRuntime> program) {
    if (nodes.containsKey(nodeId)) {
      throw new IllegalArgumentException("node " + nodeId + " already exists");
    }
    SimulatedNode node = new SimulatedNode(this, nodeId, loopCount, random.split(), program);
    nodes.put(nodeId, node);
    node.start();
    return node;
  }

  /** Sets the value of each internal limit. It must precede the start of the first node. */
  public void setLimits(ToIntFunction<InternalLimit> limits) {
    this.limits = limits;
  }

  /** From now on, halts a node whose loop allocates more than {@code maxBytes} in one callback. */
  public void limitCallbackAllocation(long maxBytes) {
    allocationLimit = new AllocationLimit(maxBytes);
  }

  void runTask(Runnable task, boolean isOnLoop) {
    if (allocationLimit == null) {
      task.run();
    } else {
      allocationLimit.run(task, isOnLoop);
    }
  }

  int getLimit(InternalLimit limit) {
    return limits.applyAsInt(limit);
  }

  public SimulatedNode getNode(int nodeId) {
    return requireNonNull(nodes.get(nodeId), () -> "node " + nodeId + " does not exist");
  }

  public List<SimulatedNode> nodes() {
    return List.copyOf(nodes.values());
  }

  long getSeed() {
    return seed;
  }

  public SimulatedNetwork network() {
    return network;
  }

  public RandomGenerator random() {
    return random;
  }

  /** Returns the time since the world began. Each process has a different monotonic origin. */
  public long nowMs() {
    return events.nowUs() / 1000;
  }

  public long nowUs() {
    return events.nowUs();
  }

  /** Schedules a task that belongs to no node, so that no fault affects it. */
  public Cancellable schedule(long delayMs, Runnable task) {
    return events.add(delayMs * 1000, null, task);
  }

  public void runFor(long durationMs) {
    tryRunUntil(durationMs, () -> false);
  }

  /** Runs until {@code condition} holds, and throws {@link AssertionError} on timeout. */
  public void runUntil(String description, long timeoutMs, BooleanSupplier condition) {
    if (!tryRunUntil(timeoutMs, condition)) {
      throw new AssertionError(
          "seed %d: timed out after %d ms waiting until %s"
              .formatted(seed, timeoutMs, description));
    }
  }

  /** Runs until {@code condition}, evaluated after every event, holds. Returns false on timeout. */
  public boolean tryRunUntil(long timeoutMs, BooleanSupplier condition) {
    long deadlineUs = events.nowUs() + timeoutMs * 1000;
    do {
      throwPendingFailure();
      if (condition.getAsBoolean()) {
        return true;
      }
    } while (events.runNext(deadlineUs));
    return condition.getAsBoolean();
  }

  /** Passes later halts to {@code handler} instead of failing the run. */
  public void setHaltHandler(BiConsumer<SimulatedNode, Throwable> handler) {
    haltHandler = handler;
  }

  /** Makes the current run throw {@link AssertionError} after this event. The first call wins. */
  public void fail(String message, Throwable cause) {
    if (failure == null) {
      failure = new AssertionError("seed %d at %d ms: %s".formatted(seed, nowMs(), message), cause);
    }
  }

  /** Returns the totals of all Micrometer counters by name, over every process that has run. */
  public Map<String, Long> getCounters() {
    Map<String, Long> totals = new TreeMap<>();
    nodes.values().forEach(node -> node.addCountersTo(totals));
    return totals;
  }

  /** Returns the total of one counter, or 0 if it was never registered. */
  public long getCounter(String name) {
    return getCounters().getOrDefault(name, 0L);
  }

  EventQueue events() {
    return events;
  }

  /** Returns one instance for equal identities, which spares most messages a comparison. */
  PeerIdentity intern(PeerIdentity identity) {
    return identities.computeIfAbsent(identity, _ -> identity);
  }

  void onHalt(SimulatedNode node, Throwable cause) {
    haltHandler.accept(node, cause);
  }

  void throwPendingFailure() {
    if (failure != null) {
      throw failure;
    }
  }

  /** Replaces the failure of the run at an {@link io.twofold.runtime.EventLoop#reportDefect}. */
  public void setDefectHandler(Consumer<RuntimeException> handler) {
    defectHandler = handler;
  }

  void reportDefect(RuntimeException defect) {
    defectHandler.accept(defect);
  }

  private void failOnHalt(SimulatedNode node, Throwable cause) {
    if (!InjectedDiskException.isCauseOf(cause)) {
      fail("node " + node.id() + " halted: " + cause, cause);
    }
  }
}
