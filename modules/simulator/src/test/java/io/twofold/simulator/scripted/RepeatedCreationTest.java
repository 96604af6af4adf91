package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** An application that creates its tables at each start, beside an operator's change. */
final class RepeatedCreationTest extends RestorableCluster {
  @Test
  @ExpectedToFail(
      value = "a repeated creation cancels every change that is not recorded yet (R34)",
      withExceptions = MultipleFailuresError.class)
  void changeOfBoundsSurvivesACreationDuringItsFirstScan() {
    startCluster(StoreKind.ROWS);
    ChangeToken token = waitFor(getService().issueChangeToken());
    SchemaChange bounds = new SchemaChange.SetBounds(StoreKind.TABLE, "count", null, Value.of(9));
    CompletableFuture<Catalog> change = getService().changeSchema(bounds, token);
    waitFor(getService().changeSchema(store.getCreation()));

    world.runUntil("the change ends", 30_000, change::isDone);

    assertAll(() -> assertThat(change).isCompleted());
  }
}
