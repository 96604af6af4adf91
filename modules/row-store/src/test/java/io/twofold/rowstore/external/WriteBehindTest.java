package io.twofold.rowstore.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterStatus.DatabaseState.Delay;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.external.DatabaseHealth;
import io.twofold.replication.external.FenceRange;
import io.twofold.replication.external.FlushCheck;
import io.twofold.replication.external.WriteBehind;
import io.twofold.replication.external.WriteBuffer;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.store.SimulatedStore;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteBehindTest {
  private record FixedAdapter(
      Backlog backlog, boolean hasBlockedTable, AtomicInteger admittedSinceReport)
      implements WriteBehind.Adapter, WriteBuffer {
    @Override
    public boolean isFlushed() {
      return false;
    }

    @Override
    public void startFlush() {}

    @Override
    public void pollDatabase() {}

    @Override
    public boolean isVerified() {
      return true;
    }

    @Override
    public WriteBehind.Problem findProblem() {
      return hasBlockedTable ? new WriteBehind.Problem("blocked", true, Delay.NONE) : null;
    }

    @Override
    public String findFlushProblem(FlushCheck check) {
      return null;
    }

    @Override
    public Backlog measureBacklog() {
      return backlog;
    }

    @Override
    public long getAdmittedCount() {
      return backlog.writeCount() + admittedSinceReport.get();
    }

    @Override
    public boolean isFull() {
      return false;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "10, 2001, false, true",
    "10, 2000, false, false",
    "9, 2001, false, false",
    "10, 2001, true, false"
  })
  void lagLimitsOnlyTheBacklogOfAWorkingDatabaseAboveItsMinimum(
      long writeCount, long lagMs, boolean hasBlockedTable, boolean expected) {
    SimulatedWorld world = new SimulatedWorld(1);
    SimulatedNode node = world.addNode(0, _ -> {});
    SimulatedStore log =
        new SimulatedStore(ShardId.of(Role.ROW, 0), 1, node.loop(), new TreeMap<>());
    FixedAdapter adapter =
        new FixedAdapter(
            new WriteBuffer.Backlog(writeCount, lagMs, 0), hasBlockedTable, new AtomicInteger());
    WriteBehind writeBehind =
        new WriteBehind(
            log,
            new WriteBehind.Options(50, 100, /* minBacklogCount= */ 10, "restoring"),
            adapter,
            adapter,
            new FenceRange(log, null, 0),
            new DatabaseHealth(log.loop(), log.shard(), "database"));

    writeBehind.reportState();
    assertThat(writeBehind.isCongested()).isFalse();
    adapter.admittedSinceReport().incrementAndGet();

    assertThat(writeBehind.isCongested()).isEqualTo(expected);
  }
}
