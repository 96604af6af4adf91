package io.twofold.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ShardCounts;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** An embedded node, its gRPC and HTTP clients, the table depots and the collection trips. */
final class SingleNodeCluster implements AutoCloseable {
  static final ObjectMapper MAPPER = new ObjectMapper();

  record HttpReply(int statusCode, String text, JsonNode json) {}

  final TwofoldClient client;
  private final EmbeddedCluster node;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  SingleNodeCluster(Path directory) throws Exception {
    this(
        new EmbeddedCluster(
            EmbeddedCluster.writeConfig(
                directory.resolve("cluster"), new ShardCounts(2, 2, 2), Settings.DEFAULTS),
            true));
  }

  /** Takes ownership of {@code node}. */
  SingleNodeCluster(EmbeddedCluster node) {
    this.node = node;
    client =
        TwofoldClient.builder(List.of(getGrpcAddress())).timeout(Duration.ofSeconds(60)).connect();
    client.createTable(
        new TableSchema(
            "depots",
            List.of("id"),
            List.of(),
            List.of(
                Column.of("id", ColumnType.INT64),
                Column.of("stock", ColumnType.INT64).withMin(Value.of(0)))));
    client.createCollection("trips");
  }

  String getGrpcAddress() {
    return node.getGrpcAddress();
  }

  /** Posts JSON in which {@code '} stands for {@code "}. */
  HttpReply post(String path, String body) throws Exception {
    return send("POST", path, body.replace('\'', '"').getBytes(UTF_8));
  }

  HttpReply get(String path) throws Exception {
    return send("GET", path, new byte[0]);
  }

  HttpReply send(String method, String path, byte[] body) throws Exception {
    URI uri = URI.create(node.getHttpUrl() + path);
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(uri)
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    boolean isJson =
        response.headers().firstValue("content-type").orElseThrow().equals("application/json");
    return new HttpReply(
        response.statusCode(),
        response.body(),
        isJson ? MAPPER.readTree(response.body()) : MAPPER.missingNode());
  }

  @Override
  public void close() throws IOException {
    http.close();
    client.close();
    node.close();
  }
}
