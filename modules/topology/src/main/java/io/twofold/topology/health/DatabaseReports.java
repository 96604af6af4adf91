package io.twofold.topology.health;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ClusterStatus.DatabaseState.Delay;
import io.twofold.model.ShardId;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** What this node's shard leaders report of their databases, for heartbeats and metrics. */
public final class DatabaseReports implements DatabaseMonitor {
  private final MeterRegistry meters;
  private final Runnable onLoadStarted;
  private final Map<ShardId, ClusterStatus.DatabaseState> states = new ConcurrentSkipListMap<>();
  private final Map<ShardId, List<Gauge>> gauges = new ConcurrentHashMap<>();

  /** One shard's report in a {@link Heartbeat}. */
  public record Report(ShardId shard, ClusterStatus.DatabaseState state) {
    void encode(ByteWriter writer) {
      writer
          .writeVarint(shard.code())
          .writeString(state.name())
          .writeOptional(state.problem(), (problem, output) -> output.writeString(problem))
          .writeBoolean(state.isServing())
          .writeVarint(state.unflushedCount())
          .writeVarint(state.flushLagMs())
          .writeEnum(state.delay());
    }

    static Report decode(ByteReader reader) {
      return new Report(
          ShardId.fromCode(reader.readVarintAsInt()),
          new ClusterStatus.DatabaseState(
              reader.readString(),
              reader.readOptional(ByteReader::readString),
              reader.readBoolean(),
              reader.readVarint(),
              reader.readVarint(),
              reader.readEnum(Delay.values())));
    }
  }

  public DatabaseReports(MeterRegistry meters, Runnable onLoadStarted) {
    this.onLoadStarted = onLoadStarted;
    this.meters = meters;
  }

  @Override
  public void report(ShardId shard, ClusterStatus.@Nullable DatabaseState state) {
    if (state != null) {
      ClusterStatus.DatabaseState previous = states.put(shard, state);
      if (isLoading(state) && (previous == null || !isLoading(previous))) {
        onLoadStarted.run();
      }
      gauges.computeIfAbsent(shard, this::registerGauges);
    } else if (states.remove(shard) != null) {
      requireNonNull(gauges.remove(shard)).forEach(meters::remove);
    }
  }

  private static boolean isLoading(ClusterStatus.DatabaseState state) {
    return state.delay() == Delay.RESTORE;
  }

  public List<Report> listReports() {
    return states.entrySet().stream()
        .map(entry -> new Report(entry.getKey(), entry.getValue()))
        .toList();
  }

  private List<Gauge> registerGauges(ShardId shard) {
    return List.of(
        registerGauge("twofold.database.serving", shard, state -> state.isServing() ? 1 : 0),
        registerGauge(
            "twofold.database.unflushed.rows", shard, ClusterStatus.DatabaseState::unflushedCount),
        registerGauge(
            "twofold.database.flush.lag.seconds", shard, state -> state.flushLagMs() / 1e3));
  }

  private Gauge registerGauge(
      String name, ShardId shard, ToDoubleFunction<ClusterStatus.DatabaseState> getValue) {
    return Gauge.builder(
            name,
            () -> {
              ClusterStatus.DatabaseState state = states.get(shard);
              return state == null ? Double.NaN : getValue.applyAsDouble(state);
            })
        .tag("shard", shard.toString())
        .tag("database", requireNonNull(states.get(shard)).name())
        .register(meters);
  }
}
