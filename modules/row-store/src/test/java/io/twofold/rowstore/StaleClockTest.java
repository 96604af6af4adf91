package io.twofold.rowstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Settings;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A real loop reads its clock once for each iteration, and a pause can follow that reading. */
class StaleClockTest {
  private static final TableSchema TABLE =
      new TableSchema(
          "items", List.of("id"), List.of(), List.of(Column.of("id", ColumnType.INT64)));
  private static final Operation.RowGet READ =
      new Operation.RowGet("items", Map.of("id", Value.of(1)), false);

  private final RowShardFixture shard = new RowShardFixture(Settings.DEFAULTS, TABLE);
  private long pauseMs;

  @Test
  void requestThatArrivesDuringAPauseMakesNoLaterOneSeemLate() {
    shard.areRequestsTimed = true;
    shard.loopDecorator = this::addStaleClock;
    shard.failOver();
    shard.begin().execute(READ);

    // This exceeds the requests' timeout.
    pauseMs = 100_000;
    shard.begin().execute(READ);
    pauseMs = 0;

    assertThat(shard.begin().execute(READ).getResults()).hasSize(1);
  }

  private EventLoop addStaleClock(EventLoop loop) {
    return (EventLoop)
        Proxy.newProxyInstance(
            EventLoop.class.getClassLoader(),
            new Class<?>[] {EventLoop.class},
            (_, method, arguments) ->
                method.getName().equals("nowMs")
                    ? loop.nowMs() - pauseMs
                    : method.invoke(loop, arguments));
  }
}
