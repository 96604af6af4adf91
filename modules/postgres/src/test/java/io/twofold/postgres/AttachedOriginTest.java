package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.rowstore.external.DatabaseException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an attached table keeps: its existence, its constraints and its sequences. */
class AttachedOriginTest extends AttachedCluster {
  @Test
  void removalOfATrialDropsOnlyTheTablesThatItHasCreated() throws DatabaseException {
    attachTables(
        "CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE); INSERT INTO users VALUES (5, 'a')");
    for (String name : List.of("created", "reattached")) {
      cluster.changeSchema(
          new SchemaChange.CreateTable(
              new TableSchema(
                  name, List.of("id"), List.of(), List.of(Column.of("id", ColumnType.INT64)))));
    }
    cluster.changeSchema(new SchemaChange.DetachTable("reattached"));
    cluster.changeSchema(new SchemaChange.AttachTable("reattached"));
    try (PostgresDatabase database = new PostgresDatabase(url, "")) {
      database.dropClusters("test"::equals);
    }

    assertThat(runSql(url, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"))
        .containsExactly("users");
    assertThat(runSql(url, "INSERT INTO users (email) VALUES ('b') RETURNING id"))
        .containsExactly("6");
    assertThatThrownBy(() -> runSql(url, "INSERT INTO users (email) VALUES ('a')"))
        .hasMessageContaining("unique");
  }

  @ParameterizedTest
  @CsvSource({"timestamptz, timestamp", "real, float8"})
  void foreignKeyAcrossACastIsNotAttached(String childType, String parentType) {
    assertAttachmentRefused(
        "CREATE TABLE parent (id %s PRIMARY KEY); CREATE TABLE child (id int PRIMARY KEY, parent %s REFERENCES parent)"
            .formatted(parentType, childType),
        "alter them to one type");
  }
}
