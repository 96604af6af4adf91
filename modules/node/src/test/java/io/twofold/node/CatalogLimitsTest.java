package io.twofold.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Limits;
import io.twofold.model.SchemaChange;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableSchema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogLimitsTest {
  private static final SchemaChange CREATION = new SchemaChange.CreateCollection("created");
  private static final int COLLECTIONS_PER_MEBIBYTE = 15_000;

  @Test
  void importedCatalogsDoNotCountAgainstTheSchemas() {
    Catalog catalog = CatalogLimits.addImported(createCatalog(1, 3), createCatalog(2, 3));

    assertThat(CatalogLimits.applyChange(catalog, CREATION).importedCatalogs())
        .map(Catalog::version)
        .containsExactly(2L);
    assertThatThrownBy(() -> CatalogLimits.applyChange(createCatalog(1, 5), CREATION))
        .hasMessageContaining("the limit is 4194304");
  }

  @Test
  void importEvictsTheOldestCatalogsOnce() {
    Catalog catalog = Catalog.EMPTY;
    for (int version = 1; version <= 5; version++) {
      catalog = CatalogLimits.addImported(catalog, createCatalog(version, 1));
    }

    assertThat(catalog.importedCatalogs()).map(Catalog::version).containsExactly(5L, 4L, 3L);
    assertThat(CatalogLimits.addImported(catalog, createCatalog(5, 1)).version())
        .isEqualTo(catalog.version());
  }

  @Test
  void formerDefinitionsAreEvictedBeforeAnyImportedCatalog() {
    Catalog catalog =
        CatalogLimits.addImported(
            Catalog.EMPTY, createCatalog(1, 1).withFormerDefinitions(List.of(createCatalog(0, 1))));
    assertThat(catalog.importedCatalogs().getFirst().formerDefinitions()).hasSize(1);

    catalog = CatalogLimits.addImported(catalog, createCatalog(2, 2));

    assertThat(catalog.importedCatalogs())
        .containsExactly(createCatalog(2, 2), createCatalog(1, 1));
  }

  @Test
  void attachmentFollowsItsCreationIntoTheFeedOnce() {
    SchemaChange attachment = new SchemaChange.AttachCollection("created");
    Catalog catalog = CatalogLimits.applyChange(Catalog.EMPTY.withFeedId(1), CREATION, attachment);

    assertThat(catalog.pendingChanges())
        .map(Catalog.PendingChange::change)
        .containsExactly(CREATION, attachment);
    assertThat(CatalogLimits.applyChange(catalog, CREATION, attachment)).isEqualTo(catalog);
  }

  @Test
  void additionOfAnIndexCountsItsCopyOfTheEnumLabels() {
    SqlTraits enumTraits =
        SqlTraits.NONE
            .withType("public.state")
            .withLabels(List.of("x".repeat(Limits.MAX_CATALOG_BYTES * 2 / 3)));
    TableSchema schema =
        new TableSchema(
            "t",
            List.of("id"),
            List.of(),
            List.of(
                Column.of("id", ColumnType.INT64),
                Column.of("state", ColumnType.STRING).withTraits(enumTraits)));
    Catalog catalog = new Catalog(1, 2, Map.of("t", new Catalog.Table(1, schema)), Map.of());

    assertThatThrownBy(
            () ->
                CatalogLimits.applyChange(
                    catalog, new SchemaChange.AddIndex("t", "i", List.of("id", "state"))))
        .hasMessageContaining("the limit is 4194304");
    assertThat(
            CatalogLimits.applyChange(
                    catalog, new SchemaChange.AddIndex("t", "i", List.of("state", "id")))
                .getTable("t")
                .indexes()
                .definitions())
        .hasSize(1);
  }

  private static Catalog createCatalog(long version, int sizeMebibytes) {
    Map<String, Catalog.DocumentCollection> collections = new LinkedHashMap<>();
    for (int id = 1; id <= sizeMebibytes * COLLECTIONS_PER_MEBIBYTE; id++) {
      String name = "c".repeat(59) + id;
      collections.put(name, new Catalog.DocumentCollection(id, name));
    }
    return new Catalog(version, collections.size() + 1, Map.of(), collections);
  }
}
