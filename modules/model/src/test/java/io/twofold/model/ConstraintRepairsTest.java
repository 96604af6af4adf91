package io.twofold.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.TableIndexes.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConstraintRepairsTest {
  private static final Catalog WITHOUT_PARENT =
      Catalog.EMPTY
          .apply(createTable("depots", ColumnType.INT64))
          .apply(createTable("vans", ColumnType.INT64))
          .apply(
              new SchemaChange.AdoptIndex(
                  SchemaChange.AddIndex.ofForeignKey("vans", "i", List.of("id"), "depots")))
          .apply(new SchemaChange.DetachTable("depots"))
          .withDetached(1, List.of());

  @Test
  void parentThatAnEarlierReleaseLeftUnlinkedIsLinkedAndChecked() {
    Catalog unlinked = WITHOUT_PARENT.apply(createTable("depots", ColumnType.INT64));

    Catalog repaired = ConstraintRepairs.repairLinks(unlinked, true);

    assertThat(repaired.getTable("depots").indexes().childTables()).containsExactly("vans");
    assertThat(repaired.getTable("depots").alteredVersion()).isEqualTo(repaired.version());
    assertThat(getPhase(repaired)).isEqualTo(Phase.REVALIDATING);
    assertThat(ConstraintRepairs.repairLinks(repaired, true)).isSameAs(repaired);
    assertThat(getPhase(ConstraintRepairs.repairLinks(unlinked, false))).isEqualTo(Phase.VALID);
  }

  @Test
  void unlinkedParentOfAnotherKeyTypeOnlyMakesTheConstraintPending() {
    Catalog repaired =
        ConstraintRepairs.repairLinks(
            WITHOUT_PARENT.apply(createTable("depots", ColumnType.STRING)), true);

    assertThat(repaired.getTable("depots").indexes().childTables()).isEmpty();
    assertThat(getPhase(repaired)).isEqualTo(Phase.REVALIDATING);
    assertThat(ConstraintRepairs.repairLinks(repaired, true)).isSameAs(repaired);
  }

  @Test
  void acceptanceOfACollectionMakesItsUniqueIndexPending() {
    Catalog before =
        Catalog.EMPTY
            .apply(new SchemaChange.CreateCollection("trips"))
            .apply(
                new SchemaChange.AdoptCollectionIndex(
                    new SchemaChange.AddCollectionIndex("trips", "i", List.of("/a"), true)));

    Catalog after =
        ConstraintRepairs.completeChange(
            before, before.apply(new SchemaChange.AttachCollection("trips")), true);

    assertThat(after.getCollection("trips").getIndex("i").phase()).isEqualTo(Phase.REVALIDATING);
  }

  @Test
  void finalizationMakesOnlyTheConstraintsOfEarlierAcceptancesPending() {
    Catalog attached =
        Catalog.EMPTY
            .apply(createTable("vans", ColumnType.INT64))
            .apply(new SchemaChange.AttachTable("vans"))
            .apply(
                new SchemaChange.AdoptIndex(
                    SchemaChange.AddIndex.ofUnique("vans", "i", List.of("id"))));
    Catalog accepted = attached.apply(new SchemaChange.AttachTable("vans"));

    assertThat(ConstraintRepairs.markEarlierAcceptances(attached)).isSameAs(attached);
    assertThat(getPhase(ConstraintRepairs.markEarlierAcceptances(accepted)))
        .isEqualTo(Phase.REVALIDATING);
  }

  private static Phase getPhase(Catalog catalog) {
    return catalog.getTable("vans").indexes().definitions().get(0).phase();
  }

  private static SchemaChange createTable(String name, ColumnType keyType) {
    return new SchemaChange.CreateTable(
        new TableSchema(name, List.of("id"), List.of(), List.of(Column.of("id", keyType))));
  }
}
