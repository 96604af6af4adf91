package io.twofold.coordinator.outcome;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.ByteReader;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutcomeImportTest {
  /** A commit as release 0.2.0 stored it on import: no attempt, and no origin. */
  private static final byte[] EARLIER_IMPORT =
      new Outcome(null, new byte[16], null, null, 1, List.of(), null).toBytes();

  @Test
  void outcomeThatAnEarlierReleaseImportedHasAnUnknownOrigin() {
    assertThat(decodeOrigin(EARLIER_IMPORT)).isEqualTo(Outcome.Origin.UNKNOWN);
  }

  @Test
  void unknownOriginIsTheOnlyCatalogThatTheExportHadImported() {
    Catalog first = createCatalog("first");
    Catalog once = createCatalog("own").withImported(first, _ -> true);
    Catalog twice = once.withImported(createCatalog("second"), _ -> true);

    assertThat(decodeOrigin(new OutcomeImport.Source(once).convertOutcome(EARLIER_IMPORT)))
        .isEqualTo(
            new Outcome.Origin(
                OutcomeImport.computeCatalogId(first), false, Outcome.Origin.NO_TOKEN));
    assertThat(decodeOrigin(new OutcomeImport.Source(twice).convertOutcome(EARLIER_IMPORT)))
        .isEqualTo(Outcome.Origin.UNKNOWN);
  }

  @Test
  void storedCatalogIdDoesNotChange() {
    assertThat(OutcomeImport.computeCatalogId(createCatalog("first")))
        .isEqualTo(570642031928141209L);
  }

  private static Outcome.Origin decodeOrigin(byte[] storedOutcome) {
    return Outcome.decode(new ByteReader(storedOutcome)).origin();
  }

  private static Catalog createCatalog(String tableName) {
    List<Column> columns =
        List.of(
            Column.of("id", ColumnType.STRING),
            Column.of("amount", ColumnType.INT64).withDefault(Value.of(1)));
    return Catalog.EMPTY
        .apply(
            new SchemaChange.CreateTable(
                new TableSchema(tableName, List.of("id"), List.of(), columns)))
        .apply(new SchemaChange.CreateCollection("trips"));
  }
}
