package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.api.wire.StreamWire;
import io.twofold.configuration.DataDirectory;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Waiting;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.identity.BootstrapRequest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Requests whose decoded form would exceed the heap, on a node process with a small heap. */
@Timeout(300)
final class SmallHeapTest {
  private static final int OPERATION_COUNT = 10_000;

  private static ClusterConfig config;
  private static Process process;
  private static HttpClient http;
  private static ManagedChannel channel;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    Path configFile =
        EmbeddedCluster.writeConfig(directory, new ShardCounts(1, 1, 1), Settings.DEFAULTS);
    config = LocalCluster.open(directory).getConfig();
    DataDirectory.locateFirst(configFile, config).requestBootstrap(BootstrapRequest.NO_DEADLINE);
    process =
        new ProcessBuilder(
                NodeCommands.createCommand(
                    configFile, "-Xmx384m", "-XX:+UseG1GC", "-XX:+ExitOnOutOfMemoryError"))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("node.log").toFile())
            .start();
    http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    assertThat(
            Waiting.waitUntil(
                Duration.ofMinutes(2),
                () ->
                    postJson("collections", "{'name':'c'}")
                        .exceptionally(_ -> "")
                        .join()
                        .startsWith("{\"name\"")))
        .isTrue();
    channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1",
                config.nodes().getFirst().grpcPort(),
                InsecureChannelCredentials.create())
            .build();
  }

  @AfterAll
  static void stopNode() throws Exception {
    process.destroyForcibly().waitFor();
    SystemRuntime.deleteSyncMarkers(config.clusterId(), config.settings());
    http.close();
    channel.shutdownNow();
  }

  @Test
  void concurrentHttpBatchesOfManyValuesAreAnswered() {
    String values = joinElements(190, index -> "'c" + index + "':1");
    IntFunction<String> transactions =
        index ->
            "{'id':'\u20ac%d','timeout_ms':200000,'operations':[{'op':'row.put','table':'absent','key':{},'values':{%s}}]}"
                .formatted(index, values);
    String body = "{'transactions':[" + joinElements(OPERATION_COUNT, transactions) + "]}";

    List<CompletableFuture<String>> replies =
        List.of(postJson("transactions/batch", body), postJson("transactions/batch", body));

    assertThat(replies).allMatch(reply -> reply.join().contains("UNKNOWN_TABLE"));
  }

  @Test
  void requestOfTheLargestDocumentsIsBound() {
    String puts =
        joinElements(
            2,
            index ->
                "{'op':'document.put','collection':'c','key':'%d','value':{'n':1,'a':'%s'}}"
                    .formatted(index, "x".repeat(16_000_000 + 1_000 * index)));
    String invalidOperation = "{'op':'row.delete','table':'absent','key':{}}";

    String reply =
        postJson(
                "transactions",
                "{'id':'largest','timeout_ms':200000,'operations':["
                    + puts
                    + ","
                    + invalidOperation
                    + "]}")
            .join();

    assertThat(reply).contains("UNKNOWN_TABLE");
  }

  @Test
  void grpcBatchOfTinyColumnsIsAnswered() {
    Proto.TransactBatchRequest batch =
        Proto.TransactBatchRequest.newBuilder()
            .addAllTransactions(Collections.nCopies(OPERATION_COUNT, createRowPuts(1, 300)))
            .build();

    assertThat(TwofoldGrpc.newBlockingStub(channel).transactBatch(batch).getRepliesCount())
        .isEqualTo(OPERATION_COUNT);
  }

  @Test
  void grpcRequestsOfTinyColumnsAreAnswered() {
    TwofoldGrpc.TwofoldBlockingStub stub = TwofoldGrpc.newBlockingStub(channel);

    assertThat(stub.transact(createRowPuts(OPERATION_COUNT, 280)).getError().getCode())
        .isEqualTo("UNKNOWN_TABLE");
    assertThat(stub.transact(createRowPuts(1, 100_000)).getError().getCode())
        .isEqualTo("TOO_LARGE");
  }

  @Test
  void oversizeSchemaChangeIsRefusedUnparsed() {
    Proto.SchemaChange change =
        Proto.SchemaChange.newBuilder().setChangeToken("x".repeat(3 << 20)).build();

    assertThatThrownBy(() -> TwofoldGrpc.newBlockingStub(channel).changeSchema(change))
        .hasMessageContaining("the request of ChangeSchema exceeds");
  }

  @Test
  void bytesThatAreNoMessageAreAnInvalidArgument() {
    MethodDescriptor<byte[], byte[]> method =
        TwofoldGrpc.getChangeSchemaMethod().toBuilder(
                StreamWire.BYTES_MARSHALLER, StreamWire.BYTES_MARSHALLER)
            .build();

    assertThatThrownBy(
            () ->
                ClientCalls.blockingUnaryCall(
                    channel, method, CallOptions.DEFAULT, new byte[] {-1, -1}))
        .hasMessageStartingWith(
            "INVALID_ARGUMENT: the request of ChangeSchema is no valid message");
  }

  @Test
  void editsOfDeepPathsCommit() {
    String edits =
        joinElements(
            OPERATION_COUNT,
            index ->
                "{'op':'document.set','collection':'c','key':'%d','path':'%s','value':1,'create':true}"
                    .formatted(index, "/a".repeat(99)));

    assertThat(
            postJson(
                    "transactions",
                    "{'id':'deep','timeout_ms':200000,'operations':[" + edits + "]}")
                .join())
        .contains("COMMITTED");
  }

  @Test
  void manyScansOfLargePagesAreAnswered() {
    String columns = "{'name':'id','type':'int64'},{'name':'text','type':'string'}";
    postJson("tables", "{'name':'t','partition_key':['id'],'columns':[" + columns + "]}").join();
    String puts =
        joinElements(
            8,
            index ->
                "{'op':'row.put','table':'t','key':{'id':%d},'values':{'text':'%s'}}"
                    .formatted(index, "x".repeat(1_000_000)));
    assertThat(
            postJson(
                    "transactions", "{'id':'rows','timeout_ms':200000,'operations':[" + puts + "]}")
                .join())
        .contains("COMMITTED");
    String scans =
        joinElements(
            200, _ -> "{'timeout_ms':200000,'operations':[{'op':'row.scan','table':'t'}]}");

    String replies = postJson("transactions/batch", "{'transactions':[" + scans + "]}").join();

    assertThat(replies.replace("x", "")).contains("COMMITTED");
  }

  private static Proto.TransactRequest createRowPuts(int operationCount, int columnCount) {
    Proto.RowWrite.Builder put = Proto.RowWrite.newBuilder().setTable("absent");
    Proto.Value value = Proto.Value.newBuilder().setInt64Value(1).build();
    for (int index = 0; index < columnCount; index++) {
      put.addValues(Proto.Field.newBuilder().setName(Integer.toString(index, 36)).setValue(value));
    }
    return Proto.TransactRequest.newBuilder()
        .setId("columns")
        .addAllOperations(
            Collections.nCopies(
                operationCount, Proto.Operation.newBuilder().setRowPut(put).build()))
        .build();
  }

  private static String joinElements(int count, IntFunction<String> elements) {
    return IntStream.range(0, count).mapToObj(elements).collect(Collectors.joining(","));
  }

  /** {@code body} has single quotes in place of double ones. */
  private static CompletableFuture<String> postJson(String path, String body) {
    URI uri =
        URI.create("http://127.0.0.1:" + config.nodes().getFirst().httpPort() + "/v1/" + path);
    return http.sendAsync(
            HttpRequest.newBuilder(uri)
                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build(),
            HttpResponse.BodyHandlers.ofString())
        .thenApply(HttpResponse::body);
  }
}
