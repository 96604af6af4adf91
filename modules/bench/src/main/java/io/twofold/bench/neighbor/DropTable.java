package io.twofold.bench.neighbor;

import io.twofold.model.SchemaChange;
import java.util.Map;

/** Drops a large table that has just been loaded. */
public final class DropTable implements Neighbor {
  private static final int ROW_COUNT = 2_000_000;

  @Override
  public void load(NeighborRun run) {
    run.loadTable(run.scale(ROW_COUNT));
  }

  @Override
  public Map<String, Object> measure(NeighborRun run) {
    long startNanos = System.nanoTime();
    run.changeSchema(new SchemaChange.DropTable(run.storeName));
    return Map.of("drop_seconds", NeighborRun.getSecondsSince(startNanos));
  }
}
