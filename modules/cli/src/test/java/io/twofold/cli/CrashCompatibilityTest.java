package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.cli.local.LocalCluster;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Recovers three nodes of an earlier release that {@code write-crashed-cluster} killed under load.
 * They hold checkpoints, unapplied entries, prepare records, intents and undelivered commits.
 */
@Timeout(180)
class CrashCompatibilityTest {
  private static final int TRANSACTION_COUNT = 2500;
  private static final int ROW_COUNT = 8;
  private static final int DOCUMENT_COUNT = 200;

  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource("io.twofold.cli.CompatibilityTest#listReleases")
  void recoveredTransactionsAreAtomicAndApplyOnce(Path release) throws IOException {
    extractArchive(release.resolve("crashed-cluster.zip"));
    List<Integer> acknowledged =
        Files.readAllLines(directory.resolve("acknowledged")).stream()
            .map(Integer::valueOf)
            .toList();
    List<Integer> all = IntStream.rangeClosed(1, TRANSACTION_COUNT).boxed().toList();

    try (EmbeddedCluster cluster =
        new EmbeddedCluster(directory.resolve(LocalCluster.CONFIG_FILE_NAME), true)) {
      List<Integer> recovered = readAppliedNumbers(cluster);
      assertThat(recovered).doesNotHaveDuplicates().containsAll(acknowledged);

      List<Reply> replies =
          all.stream().gather(Gatherers.mapConcurrent(32, n -> resendNumber(cluster, n))).toList();

      assertThat(all.stream().filter(n -> replies.get(n - 1).duplicate())).containsAll(recovered);
      assertThat(readAppliedNumbers(cluster)).isEqualTo(all);
      while (cluster.getService().getStatus().join().clusterVersion() < 3) {
        assertThat(Thread.interrupted()).as("timeout before the upgrade completed").isFalse();
        LockSupport.parkNanos(50_000_000);
      }
    }
  }

  private void extractArchive(Path archive) {
    ToolProvider jar = ToolProvider.findFirst("jar").orElseThrow();
    assertThat(
            jar.run(System.out, System.err, "-xf", archive.toString(), "-C", directory.toString()))
        .isZero();
  }

  /** Returns the sorted numbers in the documents, and asserts that the rows hold their sums. */
  private static List<Integer> readAppliedNumbers(EmbeddedCluster cluster) {
    List<Operation> reads = new ArrayList<>();
    for (int id = 0; id < ROW_COUNT; id++) {
      reads.add(new Operation.RowGet("totals", Map.of("id", Value.of(id)), false));
    }
    for (int key = 0; key < DOCUMENT_COUNT; key++) {
      reads.add(new Operation.DocumentGet("numbers", Integer.toString(key), "/all", false));
    }
    List<Result> results =
        commitWithRetry(cluster, null, reads.toArray(Operation[]::new)).results();
    List<Integer> numbers =
        results.stream()
            .skip(ROW_COUNT)
            .flatMap(r -> Pattern.compile("\\d+").matcher(((Result.Document) r).json()).results())
            .map(match -> Integer.valueOf(match.group()))
            .sorted()
            .toList();
    long[] sums = new long[ROW_COUNT];
    numbers.forEach(number -> sums[number % ROW_COUNT] += number);
    for (int id = 0; id < ROW_COUNT; id++) {
      assertThat(((Result.Row) results.get(id)).columns()).containsEntry("sum", Value.of(sums[id]));
    }
    return numbers;
  }

  private static Reply resendNumber(EmbeddedCluster cluster, int number) {
    return commitWithRetry(
        cluster,
        "add-" + number,
        new Operation.RowAdd(
            "totals", Map.of("id", Value.of(number % ROW_COUNT)), Map.of("sum", Value.of(number))),
        new Operation.RowInsert(
            "totals", Map.of("id", Value.of(-number)), Map.of("sum", Value.of(0))),
        new Operation.DocumentAppend(
            "numbers",
            Integer.toString(number % DOCUMENT_COUNT),
            "/all",
            Integer.toString(number),
            true));
  }

  private static Reply commitWithRetry(
      EmbeddedCluster cluster, String id, Operation... operations) {
    Reply reply = cluster.submit(id, operations).join();
    for (int retryCount = 0; reply.status() != Status.COMMITTED && retryCount < 100; retryCount++) {
      LockSupport.parkNanos(50_000_000);
      reply = cluster.submit(id, operations).join();
    }
    assertThat(reply.status()).as("%s", reply).isEqualTo(Status.COMMITTED);
    return reply;
  }
}
