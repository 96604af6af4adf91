package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** A stream of changes to other stores does not keep a transaction from committing (R261). */
final class UnrelatedSchemaChangeTest extends ScriptedCluster {
  private static final int CHANGE_COUNT = 150;
  private static final int TIMEOUT_MS = 2_000;

  @Test
  void transactionCommitsDuringCreations() {
    startCluster(StoreKind.ROWS);

    commitDuringChanges(number -> new SchemaChange.CreateCollection("tenant-" + number));
  }

  @Test
  void transactionCommitsDuringDrops() {
    startCluster(StoreKind.ROWS);
    for (int number = 0; number < CHANGE_COUNT; number++) {
      cluster.changeSchema(new SchemaChange.CreateCollection("tenant-" + number));
    }

    commitDuringChanges(number -> new SchemaChange.DropCollection("tenant-" + number));
  }

  /** An attempt takes longer than the interval of the changes. */
  private void commitDuringChanges(IntFunction<SchemaChange> changes) {
    IntPredicate isRowNode =
        nodeId -> cluster.hosts().get(nodeId).config().roles().contains(Role.ROW);
    network.setLinkDelaysMs(
        (sender, receiver) -> isRowNode.test(sender) == isRowNode.test(receiver) ? 0 : 20);
    CompletableFuture<Reply> reply =
        submit(createOneShot(ID, TIMEOUT_MS, first.increment(), second.increment()));
    for (int number = 0; number < CHANGE_COUNT && !reply.isDone(); number++) {
      cluster.changeSchema(changes.apply(number));
    }

    assertThat(reply).isDone();
    assertThat(reply.join().status()).isEqualTo(Status.COMMITTED);
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }
}
