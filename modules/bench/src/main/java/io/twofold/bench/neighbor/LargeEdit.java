package io.twofold.bench.neighbor;

import io.twofold.client.Operations;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/** Sets one element after another in an array of numbers near the size limit. */
public final class LargeEdit implements Neighbor {
  private static final int DOCUMENT_BYTES = 14 << 20;
  private static final int PAUSE_MS = 500;

  @Override
  public void load(NeighborRun run) {
    run.createCollection();
    String json = "[" + "0,".repeat(countElements(run) - 1) + "0]";
    run.commit(List.of(Operations.putDocument(run.storeName, "array", json)));
  }

  @Override
  public Map<String, Object> measure(NeighborRun run) {
    SplittableRandom random = new SplittableRandom(run.benchmark.getOptions().seed());
    Set<Integer> indexes = ConcurrentHashMap.newKeySet();
    Map<String, Object> figures =
        run.callInClosedLoop(
            1,
            PAUSE_MS,
            _ -> {
              int index = random.nextInt(countElements(run));
              indexes.add(index);
              return run.writeUntilFinal(
                  Operations.setInDocument(run.storeName, "array", "/" + index, "1"));
            });
    long setCount = NeighborRun.sumElements(run.readDocument("array", ""));
    run.check(
        setCount == indexes.size(), setCount + " elements are set, expected " + indexes.size());
    return figures;
  }

  private static int countElements(NeighborRun run) {
    return run.scale(DOCUMENT_BYTES / 2);
  }
}
