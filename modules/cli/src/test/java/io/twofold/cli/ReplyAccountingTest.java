package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.client.Operations;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.ShardCounts;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The sizes and kinds of replies that a node counts match what its clients get. */
@Timeout(120)
final class ReplyAccountingTest {
  private static final int TIMEOUT_MS = 30_000;
  private static final String LETTERS = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";

  @Test
  void readWhoseUuidsExceedOneMessageIsTooLarge(@TempDir Path directory) throws IOException {
    List<String> names =
        IntStream.range(0, 999)
            .mapToObj(
                index ->
                    ""
                        + LETTERS.charAt(index / LETTERS.length())
                        + LETTERS.charAt(index % LETTERS.length()))
            .toList();
    List<Column> columns = names.stream().map(name -> Column.of(name, ColumnType.UUID)).toList();
    Map<String, Value> key = Map.of("aa", Value.of(new UUID(1, 1)));
    Map<String, Value> values =
        names.stream()
            .skip(1)
            .collect(Collectors.toMap(name -> name, _ -> Value.of(new UUID(1, 1))));
    Path configFile =
        EmbeddedCluster.writeConfig(directory, new ShardCounts(1, 1, 1), Settings.DEFAULTS);
    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, true);
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      client.createTable(new TableSchema("t", List.of("aa"), List.of(), columns));
      client.createCollection("c");
      Operation putDocument = Operations.putDocument("c", "k", '"' + "x".repeat(8_000_000) + '"');
      assertThat(
              client
                  .call(
                      new Request.OneShot(
                          "id",
                          List.of(Operations.putRow("t", key, values), putDocument),
                          TIMEOUT_MS))
                  .error())
          .isNull();

      assertThat(readRowsAndDocument(client, key, 1_000).results()).hasSize(1_001);
      assertThat(readRowsAndDocument(client, key, 1_390).error().code())
          .isEqualTo(ErrorCode.TOO_LARGE);
    }
  }

  @Test
  void abandonedTransactionIsNotCountedAsAFailure(@TempDir Path directory) throws IOException {
    Path configFile =
        EmbeddedCluster.writeConfig(directory, new ShardCounts(1, 1, 1), Settings.DEFAULTS);
    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, true);
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      client.begin(new Request.Begin("id", 0, null)).close();
      assertThat(
              Waiting.waitUntil(
                  Duration.ofSeconds(30),
                  () ->
                      listReplyKinds(client).stream()
                          .anyMatch(kind -> kind.endsWith("ROLLED_BACK"))))
          .isTrue();

      List<String> kinds = listReplyKinds(client);

      assertSoftly(softly -> softly.assertThat(kinds).doesNotContain("RETRY/ROLLED_BACK"));
    }
  }

  private static List<String> listReplyKinds(TwofoldClient client) {
    return client.inspect().join().traffic().stream()
        .flatMap(traffic -> traffic.replies().entrySet().stream())
        .filter(entry -> entry.getValue() > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Reply readRowsAndDocument(
      TwofoldClient client, Map<String, Value> key, int rowCount) {
    List<Operation> reads =
        new ArrayList<>(Collections.nCopies(rowCount, Operations.getRow("t", key)));
    reads.add(Operations.getDocument("c", "k", ""));
    return client.call(new Request.OneShot(null, reads, TIMEOUT_MS));
  }
}
