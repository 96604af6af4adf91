package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A document database that returns to an older state gets the lost changes again (R50). */
final class DocumentReplayTest extends ScriptedCluster {
  private static final int KEY_COUNT = 6;

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final Map<String, List<Integer>> expectedArrays = new HashMap<>();
  private int lastValue;

  @Test
  void commitsSurviveRollbacksWithFailingCallsAndCrashes() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    for (int round = 0; round < Integer.getInteger("round_count", 12); round++) {
      // The database's history then has only states after the last replay.
      world.runFor(25_000);
      Runnable healer = cluster.getDocumentDatabase().failCalls(round % 3 == 0 ? 0 : 15);
      writeDocuments();

      cluster.getDocumentDatabase().rollBack();
      if (round % 2 == 1) {
        world.runFor(random.nextInt(1_200));
        SimulatedNode leader = getLeader(new ShardId(Role.DOCUMENT, 0)).machine();
        leader.crash(CrashMode.POWER_LOSS);
        leader.start();
      }
      writeDocuments();
      healer.run();
      world.runFor(5_000);

      for (int index = 0; index < KEY_COUNT; index++) {
        List<Integer> expected = expectedArrays.get("k" + index);
        assertThat(
                commit(new Operation.DocumentGet(StoreKind.COLLECTION, "k" + index, "", false))
                    .results())
            .as("document %d in round %d", index, round)
            .containsExactly(
                expected == null
                    ? Result.NONE
                    : new Result.Document(expected.toString().replace(" ", "")));
      }
    }
  }

  @Test
  void olderStateThatNoReplayCoversTakesNoAttachment() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1", "database_replay_window=0s");
    writeDocuments();
    world.runFor(5_000);
    cluster.getDocumentDatabase().rollBack();
    world.runFor(5_000);

    assertThatThrownBy(
            () ->
                waitFor(
                    getGateway()
                        .node()
                        .cluster()
                        .changeSchema(new SchemaChange.AttachCollection("other"))))
        .hasMessageContaining("has lost acknowledged writes");
  }

  private void writeDocuments() {
    for (int count = 0; count < 20; count++) {
      String key = "k" + random.nextInt(KEY_COUNT);
      boolean isDelete = random.nextInt(5) == 0;
      Operation write =
          isDelete
              ? new Operation.DocumentDelete(StoreKind.COLLECTION, key)
              : new Operation.DocumentAppend(StoreKind.COLLECTION, key, "", "" + ++lastValue, true);
      String id = createId();
      for (int sendCount = 1; !waitFor(submit(id, write)).isCommitted(); sendCount++) {
        assertThat(sendCount).isLessThan(500);
        world.runFor(100);
      }
      if (isDelete) {
        expectedArrays.remove(key);
      } else {
        expectedArrays.computeIfAbsent(key, _ -> new ArrayList<>()).add(lastValue);
      }
      world.runFor(random.nextInt(100));
    }
  }
}
