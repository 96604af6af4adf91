package io.twofold.rowstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.rowstore.RowShardFixture.Transaction;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.Settings;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each deleted parent needs a probe for each foreign key, which counts as it is listed (R31). */
class ProbeListingTest {
  private static final int FOREIGN_KEY_COUNT = 16;
  private static final int ROW_COUNT = 200;

  private final RowShardFixture shard =
      new RowShardFixture(Settings.DEFAULTS, createSchema("users"), createSchema("orders"));
  private Transaction deletion;

  @BeforeEach
  void deleteParents() {
    for (int index = 0; index < FOREIGN_KEY_COUNT; index++) {
      shard.catalog =
          shard.catalog.apply(
              new SchemaChange.AdoptIndex(
                  SchemaChange.AddIndex.ofForeignKey(
                      "orders", "i" + index, List.of("id"), "users")));
    }
    shard.world.runFor(1_000);
    deletion =
        shard
            .begin()
            .execute(
                IntStream.range(0, ROW_COUNT)
                    .mapToObj(
                        id ->
                            new Operation.RowDelete(
                                "users", Map.of("id", Value.of(id + "x".repeat(1_000)))))
                    .toArray(Operation.RowOperation[]::new));
  }

  @Test
  void reportHasEveryProbe() {
    assertThat(deletion.listProbes().getReply().rejection()).isNull();

    List<Probe> probes = new ArrayList<>();
    Probe.decodeReport(deletion.getEncodedResults().getFirst(), probes::add);
    assertThat(probes).hasSize(FOREIGN_KEY_COUNT * ROW_COUNT);
  }

  @Test
  void reportThatDoesNotFitIsRefusedBeforeItIsComplete() {
    ByteBudget budget = shard.budgets.participants();
    budget.openAccount().forceReserve(budget.getCapacityBytes() - (2 << 20));

    assertThat(deletion.listProbes().listResponses(ParticipantResponse.Refused.class))
        .singleElement()
        .matches(refusal -> refusal.error().code() == ErrorCode.OVERLOADED);
  }

  private static TableSchema createSchema(String name) {
    return new TableSchema(
        name, List.of("id"), List.of(), List.of(Column.of("id", ColumnType.STRING)));
  }
}
