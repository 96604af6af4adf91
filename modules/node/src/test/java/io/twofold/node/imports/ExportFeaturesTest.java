package io.twofold.node.imports;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.IndexChanges;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableIndexes.Phase;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExportFeaturesTest {
  @Test
  void constraintThatIsCheckedAgainNeedsVersion7() {
    List<Column> columns =
        List.of(Column.of("id", ColumnType.INT64), Column.of("email", ColumnType.STRING));
    Catalog catalog =
        Catalog.EMPTY
            .apply(
                new SchemaChange.CreateTable(
                    new TableSchema("users", List.of("id"), List.of(), columns)))
            .apply(SchemaChange.AddIndex.ofUnique("users", "by_email", List.of("email")));
    Catalog revalidating =
        IndexChanges.changePhase(catalog, "users", "by_email", Phase.REVALIDATING);

    assertThatNoException().isThrownBy(() -> ExportFeatures.requireEnabled(catalog, 6));
    assertThatNoException().isThrownBy(() -> ExportFeatures.requireEnabled(revalidating, 7));
    assertThatThrownBy(() -> ExportFeatures.requireEnabled(revalidating, 6))
        .isInstanceOf(TwofoldException.class);
  }
}
