package io.twofold.topology.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.api.SchemaProtos;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TableSchema;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogCodecTest {
  private static final ShardMap FOUNDING_MAP = ShardMap.createFounding(new ShardCounts(3, 5, 7));
  private static final Catalog CATALOG =
      Catalog.EMPTY.apply(new SchemaChange.CreateCollection("trips"));

  @Test
  void catalogWithoutAMapHasFormat5AndOpensWithTheFoundingMap() {
    byte[] encoding = encodeCatalog(CATALOG);

    assertThat(encoding).startsWith(0, 0, 5);
    assertThat(CatalogCodec.decode(new ByteReader(encoding)).getShardMap(FOUNDING_MAP))
        .isEqualTo(FOUNDING_MAP);
  }

  @Test
  void changedMapIsStored() {
    ShardMap map =
        FOUNDING_MAP.withSplit(ShardId.of(Role.ROW, 3), 2).withSplit(ShardId.of(Role.ROW, 5), 4);
    Catalog catalog = CATALOG.withVersion(4).withShardMap(map);

    assertThat(CatalogCodec.decode(new ByteReader(encodeCatalog(catalog)))).isEqualTo(catalog);
  }

  /** R166. */
  @Test
  void constraintNeedsFormat7() {
    List<String> columns = List.of("id");
    TableSchema schema =
        new TableSchema("cars", columns, List.of(), List.of(Column.of("id", ColumnType.INT64)));
    Catalog plain = CATALOG.apply(new SchemaChange.CreateTable(schema));
    Catalog constrained =
        plain.apply(
            new SchemaChange.AdoptIndex(
                new SchemaChange.AddIndex("cars", "by_id", columns, true, "cars")));
    ShardMap map = FOUNDING_MAP.withSplit(ShardId.of(Role.ROW, 3), 2);

    assertThat(encodeCatalog(plain.apply(new SchemaChange.AddIndex("cars", "by_id", columns))))
        .startsWith(0, 0, 5);
    for (Catalog catalog : List.of(constrained, constrained.withShardMap(map))) {
      assertThat(encodeCatalog(catalog)).startsWith(0, 0, 7);
      assertThat(CatalogCodec.decode(new ByteReader(encodeCatalog(catalog)))).isEqualTo(catalog);
    }
  }

  @Test
  void cachedTablesGiveTheBytesOfTheProtobufMessage() throws IOException {
    Catalog catalog = CATALOG;
    for (SchemaChange change :
        List.of(
            createTable("vans"),
            createTable("cars"),
            new SchemaChange.AddIndex("vans", "by_id", List.of("id")),
            new SchemaChange.DropTable("cars"),
            createTable("cars"))) {
      catalog = catalog.apply(change);
      byte[] bytes = CatalogBytes.encodeCatalog(catalog);

      assertThat(bytes).isEqualTo(SchemaProtos.toProto(catalog).toByteArray());
      assertThat(CatalogBytes.decodeCatalog(bytes)).isEqualTo(catalog);
      assertThat(CatalogBytes.decodeCatalog(bytes).tables())
          .containsExactlyEntriesOf(catalog.tables());
    }
  }

  private static SchemaChange createTable(String name) {
    return new SchemaChange.CreateTable(
        new TableSchema(
            name, List.of("id"), List.of(), List.of(Column.of("id", ColumnType.INT64))));
  }

  private static byte[] encodeCatalog(Catalog catalog) {
    ByteWriter writer = new ByteWriter();
    CatalogCodec.encode(catalog, writer);
    return writer.toByteArray();
  }
}
