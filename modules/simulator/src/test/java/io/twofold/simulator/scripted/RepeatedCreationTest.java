package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import io.twofold.simulation.Interceptor;
import io.twofold.snapshot.cut.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An application that creates its tables at each start, beside an operator's change. */
final class RepeatedCreationTest extends RestorableCluster {
  /** The first scan takes 500 ms, and the creation is repeated every 100 ms. */
  @Test
  void repeatOfACancelledChangeOfBoundsSurvivesContinuingCreations() {
    startCluster(StoreKind.ROWS);
    SchemaChange bounds = new SchemaChange.SetBounds(StoreKind.TABLE, "count", null, Value.of(9));
    List<CompletableFuture<Catalog>> changes = new ArrayList<>();

    for (int sendCount = 0; sendCount < 2; sendCount++) {
      Interceptor scan =
          network.hold(Messages.matchViewRequests(ShardRequest.Kind.EXECUTE, first.shard()));
      changes.add(getService().changeSchema(bounds, waitFor(getService().issueChangeToken())));
      for (int creationCount = 0; creationCount < 5; creationCount++) {
        world.runFor(100);
        var _ = getService().changeSchema(store.getCreation());
      }
      scan.release();
      world.runUntil("the change ends", 30_000, changes.getLast()::isDone);
    }

    assertThat(changes)
        .extracting(Future::state)
        .containsExactly(Future.State.FAILED, Future.State.SUCCESS);
  }

  @Test
  void concurrentAdditionsOfDifferentIndexesAllApply() {
    startCluster(StoreKind.DOCUMENTS);

    List<CompletableFuture<Catalog>> additions =
        IntStream.range(0, 16)
            .mapToObj(index -> getService().changeSchema(createAddition(index)))
            .toList();

    additions.forEach(this::waitFor);
    assertThat(
            waitFor(getService().getCatalog())
                .getCollection(StoreKind.COLLECTION)
                .indexes()
                .definitions())
        .hasSize(16);
  }

  @Test
  void addedIndexStillCancelsEarlierChangesAndADropCancelsItsAddition() {
    startCluster(StoreKind.ROWS);
    ChangeToken token = waitFor(getService().issueChangeToken());
    SchemaChange addition =
        new SchemaChange.AddIndex(StoreKind.TABLE, "by_count", List.of("count"));
    waitFor(getService().changeSchema(addition));

    assertStale(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"), token);
    assertStale(store.getDrop(), token);
    ChangeToken laterToken = waitFor(getService().issueChangeToken());
    waitFor(getService().changeSchema(new SchemaChange.DropIndex(StoreKind.TABLE, "by_count")));
    assertStale(addition, laterToken);
  }

  private void assertStale(SchemaChange change, ChangeToken token) {
    CompletableFuture<Catalog> result = getService().changeSchema(change, token);
    world.runUntil("the change ends", 30_000, result::isDone);
    assertThat(result.exceptionNow())
        .hasMessageContaining("changed while the request was under way");
  }

  private static SchemaChange createAddition(int index) {
    return new SchemaChange.AddCollectionIndex(
        StoreKind.COLLECTION, "index" + index, List.of("/member" + index), false);
  }
}
