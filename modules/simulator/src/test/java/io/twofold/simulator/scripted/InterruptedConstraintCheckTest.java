package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableIndexes;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Feature;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.snapshot.cut.ShardRequest;
import io.twofold.transaction.ParticipantRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The check of a new constraint should read each page of the existing rows about once. */
final class InterruptedConstraintCheckTest extends ConstrainedCluster {
  private static final int ROW_COUNT = 13_000;
  private static final int BATCH_ROW_COUNT = 1_000;

  /** The number of requests to one shard in a scan of all rows. */
  private static final int SCAN_READ_COUNT = 7;

  @Test
  void uninterruptedCheckReadsEachPageOnce() {
    Interceptor reads = startCheck();

    waitUntilValid();

    assertThat(reads.messages()).hasSize(SCAN_READ_COUNT);
  }

  @Test
  void checkContinuesAtItsLastPageOnAnotherNode() {
    Interceptor reads = startCheck();
    world.runUntil(
        "the scan nears its end", 10_000, () -> reads.messages().size() >= SCAN_READ_COUNT - 1);

    getGateway().machine().crash(CrashMode.PROCESS_KILL);
    waitUntilValid();

    assertThat(reads.messages()).hasSizeLessThanOrEqualTo(SCAN_READ_COUNT * 3 / 2);
  }

  @Test
  void checkContinuesAtItsLastPageAfterARename() {
    Interceptor reads = startCheck();
    world.runUntil(
        "the scan nears its end", 10_000, () -> reads.messages().size() >= SCAN_READ_COUNT - 1);
    getGateway().machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(2_000);
    waitFor(getService().changeSchema(new SchemaChange.RenameColumn(CARS, "plate", "number")));

    waitFor(
        getService()
            .changeSchema(
                SchemaChange.AddIndex.ofUnique(CARS, UNIQUE_PLATE.name(), List.of("number"))));

    assertThat(reads.messages()).hasSizeLessThanOrEqualTo(SCAN_READ_COUNT * 3 / 2);
  }

  /** The first page has 4,000 rows, or 2,000 documents. */
  @ParameterizedTest
  @CsvSource({"ROWS, 4000, true", "DOCUMENTS, 2000, true", "DOCUMENTS, 2000, false"})
  void resumedCheckComparesItsFirstRecordWithTheLastCheckedOne(
      StoreKind kind, int pageSize, boolean isDuplicate) {
    createTables();
    LongFunction<Operation> writes =
        id -> {
          long plate = isDuplicate ? Math.min(id, pageSize - 1) : id;
          return kind == StoreKind.ROWS
              ? putCar(id, plate)
              : new Operation.DocumentPut(
                  StoreKind.COLLECTION, "d" + id, "{\"plate\":" + plate + "}");
        };
    commit(LongStream.rangeClosed(0, pageSize).mapToObj(writes).toArray(Operation[]::new));
    SchemaChange addition =
        kind == StoreKind.ROWS
            ? UNIQUE_PLATE
            : new SchemaChange.AddCollectionIndex(
                StoreKind.COLLECTION, "by_plate", List.of("/plate"), true);
    Interceptor progress =
        network.hold(envelope -> envelope.address() == Endpoint.CHECK_PROGRESS_NODE_ADDRESS);
    var _ = getService().changeSchema(addition);
    waitUntilCaptured(10_000, progress);
    getGateway().machine().crash(CrashMode.PROCESS_KILL);
    progress.release();
    world.runFor(2_000);

    CompletableFuture<Catalog> result = getService().changeSchema(addition);

    world.runUntil("the check ends", 30_000, result::isDone);
    assertThat(result.isCompletedExceptionally()).isEqualTo(isDuplicate);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resentAdditionRecognizesOnlyItsOwnIndexAfterARename(boolean isReplaced) {
    createTables();
    ChangeToken token = waitFor(getService().issueChangeToken());
    waitFor(getService().changeSchema(UNIQUE_PLATE, token));
    cluster.changeSchema(new SchemaChange.RenameColumn(CARS, "plate", "number"));
    if (isReplaced) {
      cluster.changeSchema(new SchemaChange.DropIndex(CARS, UNIQUE_PLATE.name()));
      cluster.changeSchema(
          SchemaChange.AddIndex.ofUnique(CARS, UNIQUE_PLATE.name(), List.of("count")));
    }

    CompletableFuture<Catalog> resend = getService().changeSchema(UNIQUE_PLATE, token);

    world.runUntil("the resend ends", 30_000, resend::isDone);
    assertThat(resend.isCompletedExceptionally()).isEqualTo(isReplaced);
  }

  @Test
  @ExpectedToFail(
      value = "the catalog keeps former definitions only from cluster version 7 on",
      withExceptions = MultipleFailuresError.class)
  void resentAdditionRecognizesItsIndexAfterARenameBeforeTheFinalization() {
    bootCluster(StoreKind.ROWS);
    for (Host host : cluster.hosts()) {
      host.machine().installRelease(Feature.FORMER_DEFINITIONS.getVersion() - 1);
      host.machine().restart(CrashMode.PROCESS_KILL);
    }
    createTallies();
    String table = Tally.SCHEMA.name();
    cluster.changeSchema(
        new SchemaChange.AddColumn(table, Column.of("plate", ColumnType.INT64).withNullable()));
    SchemaChange addition = SchemaChange.AddIndex.ofUnique(table, "by_plate", List.of("plate"));
    ChangeToken token = waitFor(getService().issueChangeToken());
    waitFor(getService().changeSchema(addition, token));
    cluster.changeSchema(new SchemaChange.RenameColumn(table, "plate", "number"));

    CompletableFuture<Catalog> resend = getService().changeSchema(addition, token);

    world.runUntil("the resend ends", 30_000, resend::isDone);
    assertAll(() -> assertThat(resend).isCompleted());
  }

  @Test
  void requestsForOneIndexShareTheirPolls() {
    createTables();
    Interceptor polls =
        network.record(Messages.matchRequests(ParticipantRequest.Execute.class, SHARD_0));

    List<CompletableFuture<Catalog>> additions =
        Stream.generate(() -> getService().changeSchema(UNIQUE_PLATE)).limit(100).toList();

    additions.forEach(this::waitFor);
    assertThat(polls.messages()).hasSizeLessThan(additions.size() / 2);
  }

  /** Returns the record of the check's reads of one shard. */
  private Interceptor startCheck() {
    createTables();
    for (long startId = 0; startId < ROW_COUNT; startId += BATCH_ROW_COUNT) {
      commit(
          LongStream.range(startId, startId + BATCH_ROW_COUNT)
              .mapToObj(id -> putCar(id, id))
              .toArray(Operation[]::new));
    }
    Interceptor reads =
        network.record(Messages.matchViewRequests(ShardRequest.Kind.EXECUTE, SHARD_0));
    var _ = getService().changeSchema(UNIQUE_PLATE);
    return reads;
  }

  /** A repeated addition replies once the constraint is valid. */
  private void waitUntilValid() {
    world.runFor(2_000);
    Catalog catalog = waitFor(getService().changeSchema(UNIQUE_PLATE));
    assertThat(catalog.getTable(CARS).indexes().definitions())
        .map(TableIndexes.Index::phase)
        .containsExactly(TableIndexes.Phase.VALID);
  }
}
