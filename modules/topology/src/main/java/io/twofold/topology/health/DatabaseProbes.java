package io.twofold.topology.health;

import io.twofold.model.ShardId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tests whether this node reaches external databases. Each is identified by its first shard. */
public final class DatabaseProbes {
  private static final int INTERVAL_MS = 500;
  private static final int MAX_SUCCESS_AGE_MS = 2_000;

  private static final class Probe {
    @Nullable CompletableFuture<?> call;
    long nextStartMs = Long.MIN_VALUE;
    long lastSuccessMs = Long.MIN_VALUE;
  }

  private final Function<ShardId, CompletableFuture<?>> prober;
  private final Map<ShardId, Probe> probes = new TreeMap<>();

  public DatabaseProbes(Function<ShardId, CompletableFuture<?>> prober) {
    this.prober = prober;
  }

  /**
   * Probes each of {@code databases}, one call at a time, and returns those that have just
   * answered.
   */
  List<ShardId> pollReachable(long nowMs, Set<ShardId> databases) {
    probes
        .entrySet()
        .removeIf(entry -> !databases.contains(entry.getKey()) && !isRunning(entry.getValue()));
    return databases.stream().filter(database -> pollProbe(nowMs, database)).toList();
  }

  private boolean pollProbe(long nowMs, ShardId database) {
    Probe probe = probes.computeIfAbsent(database, _ -> new Probe());
    if (probe.call != null && probe.call.isDone()) {
      probe.lastSuccessMs = probe.call.isCompletedExceptionally() ? probe.lastSuccessMs : nowMs;
      probe.call = null;
    }
    if (probe.call == null && nowMs >= probe.nextStartMs) {
      probe.nextStartMs = nowMs + INTERVAL_MS;
      probe.call = prober.apply(database);
    }
    return probe.lastSuccessMs > nowMs - MAX_SUCCESS_AGE_MS;
  }

  private static boolean isRunning(Probe probe) {
    return probe.call != null && !probe.call.isDone();
  }
}
