package io.twofold.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.grpc.CallOptions;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import io.twofold.api.SchemaProtos;
import io.twofold.api.TopologyProtos;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.api.wire.StreamWire;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterChange;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests that reach a running cluster over raw gRPC, without the Java client's checks. */
@Timeout(120)
class RawGrpcTest {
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
  void expiryIsNotResumedWhileTheNodesClockIsAheadOfTheCallers() {
    Proto.SchemaChange request =
        SchemaProtos.toProto(new SchemaChange.ResumeExpiry()).toBuilder()
            .setCallerTimeMs(System.currentTimeMillis() - 86_400_000)
            .build();

    assertThatThrownBy(() -> stub.changeSchema(request))
        .hasMessageContaining("ahead of the caller's");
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
            new ClusterChange.Recover(List.of(name), false),
            new ClusterChange.SetSetting("outcome_retention", "40d"))) {
      assertThatThrownBy(() -> stub.changeCluster(TopologyProtos.toProto(change)), "%s", change)
          .hasMessageStartingWith("INVALID_ARGUMENT: this change needs a change_token");
    }
  }

  @Test
  void unaryRequestsThatAreNotProtobufAreInvalid() {
    // A truncated varint, a field past the end, a string that is not UTF-8, and a zero tag.
    for (String hex : List.of("ff", "0a0561", "0a01ff", "00")) {
      for (MethodDescriptor<?, Proto.Reply> method :
          List.of(
              TwofoldGrpc.getTransactMethod(),
              TwofoldGrpc.getResolveMethod(),
              TwofoldGrpc.getGetOutcomeMethod(),
              TwofoldGrpc.getBeginMethod(),
              TwofoldGrpc.getExecuteMethod(),
              TwofoldGrpc.getCommitMethod(),
              TwofoldGrpc.getRollbackMethod(),
              TwofoldGrpc.getAbandonMethod(),
              TwofoldGrpc.getOpenSnapshotMethod(),
              TwofoldGrpc.getCloseSnapshotMethod(),
              TwofoldGrpc.getEnableFeedMethod(),
              TwofoldGrpc.getDisableFeedMethod(),
              TwofoldGrpc.getReadFeedMethod())) {
        Proto.Reply reply = sendBytes(method, HexFormat.of().parseHex(hex));

        assertThat(reply.getStatus())
            .as("%s of %s", method.getBareMethodName(), hex)
            .isEqualTo(Proto.Reply.Status.INVALID);
      }
    }
  }

  @Test
  void fieldOfAnotherMessageIsInvalid() {
    UnknownFieldSet fields =
        UnknownFieldSet.newBuilder()
            .addField(5, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    Proto.TransactRequest.Builder row = Proto.TransactRequest.newBuilder();
    row.addOperationsBuilder().getRowDeleteBuilder().setUnknownFields(fields);
    Proto.TransactRequest.Builder document = Proto.TransactRequest.newBuilder();
    document.addOperationsBuilder().getDocumentDeleteBuilder().setUnknownFields(fields);

    for (Proto.TransactRequest.Builder request :
        List.of(row, document, Proto.TransactRequest.newBuilder().setUnknownFields(fields))) {
      assertThat(stub.transact(request.build()).getError().getMessage())
          .contains("unknown field 5");
    }
    assertThatThrownBy(
            () ->
                stub.transactBatch(
                    Proto.TransactBatchRequest.newBuilder().setUnknownFields(fields).build()))
        .hasMessageContaining("unknown field 5");
  }

  @Test
  void compressedUnaryRequestsAreServed() {
    Proto.OutcomeRequest request = Proto.OutcomeRequest.newBuilder().setId("compressed").build();

    Proto.Reply reply = stub.withCompression("gzip").resolve(request);

    assertThat(reply.getId()).isEqualTo("compressed");
    assertThat(reply.getStatus()).isEqualTo(Proto.Reply.Status.ABORTED);
  }

  private static Proto.Reply sendBytes(MethodDescriptor<?, Proto.Reply> method, byte[] request) {
    return ClientCalls.blockingUnaryCall(
        channel,
        method.toBuilder(StreamWire.METHOD.getRequestMarshaller(), method.getResponseMarshaller())
            .build(),
        CallOptions.DEFAULT,
        new ByteArrayInputStream(request));
  }

  private static Catalog sendChange(SchemaChange change) {
    return SchemaProtos.fromProto(stub.changeSchema(SchemaProtos.toProto(change)));
  }
}
