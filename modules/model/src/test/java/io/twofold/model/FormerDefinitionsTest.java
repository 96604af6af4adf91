package io.twofold.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FormerDefinitionsTest {
  private Catalog catalog = Catalog.EMPTY;

  /** An earlier definition of the same store could be ambiguous across the omitted one. */
  @Test
  void oversizeDefinitionDiscardsOnlyThoseOfItsOwnStore() {
    createAndDrop("small", 1);
    createAndDrop("large", 1);

    createAndDrop("large", 2 << 20);

    assertThat(listCatalogs("small")).hasSize(1);
    assertThat(listCatalogs("large")).isEmpty();
  }

  @Test
  void evictedRenameKeepsAReusedNameAmbiguousUntilItsTableIsEvictedToo() {
    SchemaChange creation =
        new SchemaChange.CreateTable(
            new TableSchema(
                "t", List.of("id"), List.of(), List.of(Column.of("id", ColumnType.INT64))));
    applyChange(creation);
    applyChange(new SchemaChange.RenameColumn("t", "id", "key"));
    applyChange(new SchemaChange.RenameColumn("t", "key", "id"));
    evictDefinitions();
    applyChange(new SchemaChange.DropTable("t"));
    applyChange(creation);

    assertThat(FormerDefinitions.listCatalogs(catalog, List.of(StoreName.ofTable("t")))).isEmpty();

    evictDefinitions();
    assertThat(catalog.formerDefinitions()).allMatch(definition -> definition.tables().isEmpty());
  }

  private void evictDefinitions() {
    for (int index = 0; index < 300; index++) {
      createAndDrop("temporary", 1);
    }
  }

  private void applyChange(SchemaChange change) {
    catalog = FormerDefinitions.recordChange(catalog, catalog.apply(change), definition -> 1);
  }

  private void createAndDrop(String name, int definitionBytes) {
    Catalog before = catalog.apply(new SchemaChange.CreateCollection(name));
    catalog =
        FormerDefinitions.recordChange(
            before,
            before.apply(new SchemaChange.DropCollection(name)),
            definition -> definition.version() == before.version() ? definitionBytes : 1);
  }

  private List<Catalog> listCatalogs(String name) {
    return FormerDefinitions.listCatalogs(catalog, List.of(StoreName.ofCollection(name)));
  }
}
