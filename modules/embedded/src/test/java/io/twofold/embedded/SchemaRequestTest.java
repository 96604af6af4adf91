package io.twofold.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.twofold.api.SchemaProtos;
import io.twofold.api.TopologyProtos;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterChange;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Changes that reach a running cluster over raw gRPC, without the Java client's checks. */
@Timeout(120)
class SchemaRequestTest {
  private static EmbeddedTwofold cluster;
  private static TwofoldClient client;
  private static ManagedChannel channel;
  private static TwofoldGrpc.TwofoldBlockingStub stub;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = EmbeddedTwofold.start();
    client = cluster.getClient();
    channel =
        Grpc.newChannelBuilder(cluster.getGrpcAddress(), InsecureChannelCredentials.create())
            .build();
    stub = TwofoldGrpc.newBlockingStub(channel);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    channel.shutdownNow();
    cluster.close();
  }

  @Test
  void onlyAdditiveSchemaChangesApplyWithoutAToken() {
    Column count = Column.of("count", ColumnType.INT64).withNullable();
    List<Column> columns = List.of(Column.of("key", ColumnType.INT64));
    sendChange(
        new SchemaChange.CreateTable(
            new TableSchema("counts", List.of("key"), List.of(), columns)));
    sendChange(new SchemaChange.CreateCollection("trips"));
    Catalog catalog = sendChange(new SchemaChange.AddColumn("counts", count));
    assertThat(catalog.getTable("counts").schema().getColumn("count")).isEqualTo(count);

    for (SchemaChange change :
        List.of(
            new SchemaChange.DropTable("counts"),
            new SchemaChange.DropCollection("trips"),
            new SchemaChange.DropColumn("counts", "count"),
            new SchemaChange.RenameColumn("counts", "count", "total"),
            new SchemaChange.SetBounds("counts", "count", Value.of(0), null))) {
      assertThatThrownBy(() -> sendChange(change), "%s", change)
          .hasMessageStartingWith("INVALID_ARGUMENT: this change needs a change_token");
    }
    assertThat(client.await(client.getCatalog())).isEqualTo(catalog);
  }

  @Test
  void clusterChangesWithoutATokenAreInvalid() {
    String name = client.await(client.getStatus()).nodes().getFirst().name();

    for (ClusterChange change :
        List.of(
            new ClusterChange.DrainNodes(List.of(name)),
            new ClusterChange.RemoveNodes(List.of(name)),
            new ClusterChange.VouchForDisk(name),
            new ClusterChange.SetSetting("outcome_retention", "40d"))) {
      assertThatThrownBy(() -> stub.changeCluster(TopologyProtos.toProto(change)), "%s", change)
          .hasMessageStartingWith("INVALID_ARGUMENT: this change needs a change_token");
    }
  }

  private static Catalog sendChange(SchemaChange change) {
    return SchemaProtos.fromProto(stub.changeSchema(SchemaProtos.toProto(change)));
  }
}
