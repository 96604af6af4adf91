package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.api.wire.ReplyWire;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The sizes and kinds of replies that a node counts match what its clients get. */
@Timeout(120)
final class ReplyAccountingTest {
  private static final int STORED_UUID_BYTES = 16;

  @Test
  @ExpectedToFail(
      value = "a uuid is counted as 16 bytes, and sent as 36 characters",
      withExceptions = MultipleFailuresError.class)
  void countedSizeOfARowCoversItsEncodedUuids() {
    List<String> names = IntStream.range(0, 999).mapToObj(index -> "c" + index).toList();
    List<Column> columns = names.stream().map(name -> Column.of(name, ColumnType.UUID)).toList();
    Catalog catalog =
        Catalog.EMPTY.apply(
            new SchemaChange.CreateTable(new TableSchema("t", List.of("c0"), List.of(), columns)));
    Result row =
        new Result.Row(
            names.stream().collect(Collectors.toMap(name -> name, _ -> Value.of(new UUID(1, 1)))));
    Reply reply = new Reply(null, Status.COMMITTED, List.of(row), null, false, false, null, null);

    // Each stored value may also have a tag and a length.
    int countedBytes =
        new TableLayout(catalog.getTable("t")).getRowOverheadBytes()
            + names.size() * (STORED_UUID_BYTES + 2);
    int encodedBytes = ReplyWire.toProto(reply).getSerializedSize();

    assertSoftly(softly -> softly.assertThat(countedBytes).isGreaterThanOrEqualTo(encodedBytes));
  }

  @Test
  @ExpectedToFail(
      value = "the reply to Abandon is counted as RETRY, which the dashboard shows as a failure",
      withExceptions = MultipleFailuresError.class)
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
}
