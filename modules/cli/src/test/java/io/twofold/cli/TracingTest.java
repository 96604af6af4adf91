package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.Span;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.api.wire.RequestWire;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.ConfigFile;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.process.Waiting;
import io.twofold.server.trace.OtlpTracer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes export to one OTLP receiver. */
class TracingTest {
  private static final String PARENT_ID = "00f067aa0ba902b7";
  private static final Queue<Span> SPANS = new ConcurrentLinkedQueue<>();
  private static final List<OtlpTracer> TRACERS = new ArrayList<>();

  private static HttpServer collector;
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    collector = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    collector.createContext(
        "/v1/traces",
        exchange -> {
          ExportTraceServiceRequest.parseFrom(exchange.getRequestBody())
              .getResourceSpansList()
              .stream()
              .flatMap(resource -> resource.getScopeSpansList().stream())
              .forEach(scope -> SPANS.addAll(scope.getSpansList()));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    collector.start();
    Path configFile = directory.resolve(LocalCluster.CONFIG_FILE_NAME);
    ConfigFile.write(configFile, TestClusters.createCombinedConfig());
    cluster = new EmbeddedCluster(configFile, true);
    Map<String, String> properties =
        Map.of(
            "otel.exporter.otlp.endpoint",
            "http://127.0.0.1:" + collector.getAddress().getPort(),
            "otel.bsp.schedule.delay",
            "20");
    for (NodeProcess process : cluster.listProcesses()) {
      TRACERS.add(OtlpTracer.start("node-" + TRACERS.size(), properties));
      process.node().setTracer(TRACERS.getLast());
    }
    TableSchema vehicles =
        new TableSchema(
            "vehicles", List.of("id"), List.of(), List.of(Column.of("id", ColumnType.STRING)));
    cluster.getService().changeSchema(new SchemaChange.CreateTable(vehicles)).join();
    cluster.getService().changeSchema(new SchemaChange.CreateCollection("trips")).join();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
    TRACERS.forEach(OtlpTracer::close);
    collector.stop(0);
  }

  @Test
  void javaClientExportsTheStagesOfATransaction() {
    try (TwofoldClient client = connect(formatTraceParent(1, "01"))) {
      assertThat(client.call(createTransaction("java")).isCommitted()).isTrue();
    }

    Span request = assertStages(1, "admission", "row_vote", "document_vote", "decision");
    assertThat(request.getName()).isEqualTo("twofold transact");
    assertThat(request.getAttributesList())
        .map(attribute -> attribute.getKey() + "=" + attribute.getValue().getStringValue())
        .containsExactlyInAnyOrder("twofold.id=java", "twofold.status=COMMITTED");
  }

  /** The ids cover all coordinator shards, so the first node forwards some of them. */
  @Test
  void httpHeaderReachesTheLeaderOnAnotherNode() throws Exception {
    for (int traceNumber = 100; traceNumber < 112; traceNumber++) {
      putOverHttp("http-" + traceNumber, formatTraceParent(traceNumber, "01"));

      var _ = assertStages(traceNumber, "admission", "document_vote", "decision");
    }
  }

  @Test
  void grpcMetadataTracesAUnaryCall() {
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("traceparent", Metadata.ASCII_STRING_MARSHALLER),
        formatTraceParent(2, "03"));
    ManagedChannel channel =
        Grpc.newChannelBuilder(cluster.getGrpcAddress(), InsecureChannelCredentials.create())
            .build();
    try {
      var _ =
          TwofoldGrpc.newBlockingStub(channel)
              .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
              .transact(RequestWire.toProto(createTransaction("grpc")).getTransact());
    } finally {
      channel.shutdownNow();
    }

    var _ = assertStages(2, "admission", "row_vote", "document_vote", "decision");
  }

  @Test
  void resendWithAnotherTraceParentIsADuplicate() {
    try (TwofoldClient first = connect(formatTraceParent(3, "01"));
        TwofoldClient second = connect(formatTraceParent(4, "01"))) {
      assertThat(first.call(createTransaction("resent")).isCommitted()).isTrue();
      assertThat(second.call(createTransaction("resent")).duplicate()).isTrue();
    }

    var _ = assertStages(4);
  }

  @Test
  void unsampledAndInvalidValuesExportNothing() throws Exception {
    putOverHttp("unsampled", formatTraceParent(5, "00"));
    putOverHttp("invalid", formatTraceParent(5, "01") + "x");
    try (TwofoldClient client = connect(formatTraceParent(5, "02"))) {
      assertThat(client.call(createTransaction("unsampled-java")).isCommitted()).isTrue();
    }
    putOverHttp("later", formatTraceParent(6, "01"));

    var _ = assertStages(6, "admission", "document_vote", "decision");
    assertThat(listSpans(5)).isEmpty();
  }

  /** Returns the span of the trace's one request. */
  private static Span assertStages(int traceNumber, String... names) {
    var _ =
        Waiting.waitUntil(
            Duration.ofSeconds(30),
            () ->
                listSpans(traceNumber).size() > names.length
                    && listSpans(traceNumber).stream().anyMatch(TracingTest::isRequest));
    List<Span> requests = listSpans(traceNumber).stream().filter(TracingTest::isRequest).toList();
    assertThat(requests).isNotEmpty();
    assertThat(listSpans(traceNumber))
        .filteredOn(span -> !isRequest(span))
        .allMatch(
            stage ->
                requests.stream()
                    .anyMatch(request -> request.getSpanId().equals(stage.getParentSpanId())))
        .map(Span::getName)
        .containsOnly(names);
    return requests.getLast();
  }

  private static boolean isRequest(Span span) {
    return HexFormat.of().formatHex(span.getParentSpanId().toByteArray()).equals(PARENT_ID);
  }

  private static List<Span> listSpans(int traceNumber) {
    return SPANS.stream().filter(span -> span.getTraceId().byteAt(15) == traceNumber).toList();
  }

  private static String formatTraceParent(int traceNumber, String flags) {
    return "00-%032x-%s-%s".formatted(traceNumber, PARENT_ID, flags);
  }

  private static TwofoldClient connect(String traceParent) {
    return TwofoldClient.builder(List.of(cluster.getGrpcAddress()))
        .traceParents(() -> traceParent)
        .connect();
  }

  private static Request createTransaction(String id) {
    return new Request.OneShot(
        id,
        List.of(
            new Operation.RowInsert("vehicles", Map.of("id", Value.of(id)), Map.of()),
            new Operation.DocumentPut("trips", id, "{}")));
  }

  private static void putOverHttp(String id, String traceParent) throws Exception {
    String body =
        """
        {"id": "%s", "operations": [{"op": "document.put", "collection": "trips", "key": "%1$s", "value": {}}]}"""
            .formatted(id);
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(cluster.getHttpUrl() + "/v1/transactions"))
              .header("traceparent", traceParent)
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("COMMITTED");
    }
  }
}
