package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchRequests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.SchemaChange;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.transaction.ParticipantRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Detachments that overlap commits, crashes and attachments (R51). */
final class DetachmentTest extends ScriptedCluster {
  private SchemaChange detachment;
  private SchemaChange attachment;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detachmentWaitsForADecidedCommitAndResumesAfterACrash(boolean isTable) {
    Interceptor commits = startWithUnappliedCommit(isTable);
    CompletableFuture<Catalog> reply = getGateway().node().cluster().changeSchema(detachment);
    world.runFor(1_000);
    assertThat(reply).isNotDone();
    assertThat(waitFor(submit(createId(), second.increment())).error().message())
        .contains("is being detached");
    assertThat(readCounts(second)).containsExactly(1L);

    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    commits.release();
    world.runFor(8_000);
    assertThat(waitFor(getGateway().node().cluster().getCatalog()).detachments())
        .singleElement()
        .matches(Catalog.Detachment::isFinished);
    cluster.changeSchema(attachment);
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attachmentCancelsADetachment(boolean isTable) {
    Interceptor commits = startWithUnappliedCommit(isTable);
    CompletableFuture<Catalog> reply = getGateway().node().cluster().changeSchema(detachment);
    world.runFor(500);
    cluster.changeSchema(attachment);
    commits.release();
    assertThatThrownBy(() -> waitFor(reply)).hasMessageContaining("has undone it");
    commit(first.increment());
    assertThat(readCounts(first, second)).containsExactly(2L, 1L);
  }

  @Test
  void detachmentWaitsForAFlush() {
    startCluster(StoreKind.ROWS, "row_store_servers=1");
    Runnable unblock = cluster.listRowDatabases().getFirst().blockWrites();
    commit(first.increment());
    CompletableFuture<Catalog> reply =
        getGateway().node().cluster().changeSchema(new SchemaChange.DetachTable(StoreKind.TABLE));
    world.runFor(2_000);
    assertThat(reply).isNotDone();
    unblock.run();
    assertThat(waitFor(reply).tables()).isEmpty();
  }

  @Test
  void builtInStoreDetachesNothing() {
    startCluster(StoreKind.ROWS);
    assertThatThrownBy(
            () ->
                waitFor(
                    getGateway()
                        .node()
                        .cluster()
                        .changeSchema(new SchemaChange.DetachTable(StoreKind.TABLE))))
        .hasMessageContaining("without --row-store");
    commit(first.increment());
  }

  private Interceptor startWithUnappliedCommit(boolean isTable) {
    startCluster(
        isTable ? StoreKind.ROWS : StoreKind.DOCUMENTS,
        "row_store_servers=1",
        "document_store_servers=1");
    detachment =
        isTable
            ? new SchemaChange.DetachTable(StoreKind.TABLE)
            : new SchemaChange.DetachCollection(StoreKind.COLLECTION);
    attachment =
        isTable
            ? new SchemaChange.AttachTable(StoreKind.TABLE)
            : new SchemaChange.AttachCollection(StoreKind.COLLECTION);
    world.runFor(3_000);
    Interceptor commits =
        network.hold(matchRequests(ParticipantRequest.Commit.class, first.shard()));
    commit(first.increment(), second.increment());
    return commits;
  }
}
