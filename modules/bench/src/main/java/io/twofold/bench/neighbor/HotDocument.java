package io.twofold.bench.neighbor;

import io.twofold.client.Operations;
import io.twofold.model.Operation;
import java.util.Map;

/** Many callers append to one document. */
public final class HotDocument implements Neighbor {
  private static final int CALLER_COUNT = 64;

  @Override
  public void load(NeighborRun run) {
    run.createCollection();
  }

  @Override
  public Map<String, Object> measure(NeighborRun run) {
    Operation append = Operations.createOrAppendToDocument(run.storeName, "hot", "/events", "1");
    Map<String, Object> figures =
        run.callInClosedLoop(CALLER_COUNT, 0, _ -> run.writeUntilFinal(append));
    Long length = NeighborRun.sumElements(run.readDocument("hot", "/events"));
    run.check(
        length.equals(figures.get("committed")),
        "the hot document has " + length + " elements after " + figures);
    return figures;
  }
}
