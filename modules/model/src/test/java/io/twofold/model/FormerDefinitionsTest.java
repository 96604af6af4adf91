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
