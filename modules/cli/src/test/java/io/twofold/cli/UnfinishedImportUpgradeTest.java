package io.twofold.cli;

import static io.twofold.cli.ImportFixtures.KEY;
import static io.twofold.cli.ImportFixtures.countRecords;
import static io.twofold.cli.ImportFixtures.exportCluster;
import static io.twofold.cli.ImportFixtures.getStatus;
import static io.twofold.cli.ImportFixtures.readAmount;
import static io.twofold.cli.ImportFixtures.restoreCluster;
import static io.twofold.cli.ImportFixtures.runImport;
import static io.twofold.cli.ImportFixtures.startCluster;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.client.Operations;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.Value;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens what release 0.4.0 wrote during an import that has 20 rows and lacks 20 documents. */
@Timeout(120)
class UnfinishedImportUpgradeTest {
  private static final Path FIXTURE = Path.of("src/test/fixtures/0.4.0/unfinished-import.zip");
  private static final Operation ADD =
      new Operation.RowAdd("stock", KEY, Map.of("amount", Value.of(1)));

  enum Source {
    DATA_DIRECTORY,
    BACKUP,
    EXPORT,
    BACKUP_AFTER_UPGRADE
  }

  @TempDir Path directory;

  @BeforeEach
  void extractFixture() throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(FIXTURE);
        Stream<Path> entries = Files.walk(archive.getPath("/"))) {
      for (Path entry : entries.skip(1).toList()) {
        Files.copy(entry, Path.of(directory.toString(), entry.toString()));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void lockStaysUntilTheExportIsRunAgain(Source source) throws IOException {
    try (EmbeddedCluster cluster = openCluster(source)) {
      assertLocked(cluster);

      runImport(cluster, directory.resolve("export")).assertSuccess();

      assertThat(countRecords(cluster)).containsExactly(20, 20);
      assertThat(getStatus(cluster, "put-1")).isEqualTo(Status.COMMITTED);
      cluster.commit("deposit", ADD);
      runImport(cluster, directory.resolve("export")).assertSuccess();
      assertThat(readAmount(cluster)).isEqualTo(Value.of(6));
    }
  }

  @ParameterizedTest
  @EnumSource
  void lockStaysUntilAConfirmedAbort(Source source) throws IOException {
    try (EmbeddedCluster cluster = openCluster(source)) {
      runImport(cluster, "--abort").assertFailure("table stock", "--yes");
      assertLocked(cluster);

      runImport(cluster, "--abort", "--yes").assertSuccess();

      assertThat(countRecords(cluster)).containsExactly(0, 0);
      assertThat(getStatus(cluster, "put-1")).isEqualTo(Status.UNDECIDED);
      assertThat(getStatus(cluster, "own")).isEqualTo(Status.COMMITTED);
      runImport(cluster, directory.resolve("export")).assertSuccess();
      assertThat(countRecords(cluster)).containsExactly(20, 20);
      assertThat(getStatus(cluster, "put-1")).isEqualTo(Status.COMMITTED);
    }
  }

  @Test
  void rerunKeepsALaterCommitIfAReleaseWithoutALockBeganTheImport() throws IOException {
    Path header = directory.resolve("partial-export/outcomes/source.json");
    Matcher field = Pattern.compile("(?<=\"catalog\":\")[^\"]+").matcher(Files.readString(header));
    Files.writeString(header, field.replaceFirst(match -> markBegunWithoutLock(match.group())));
    Path rows = directory.resolve("partial-export/tables/stock.jsonl");
    Files.writeString(rows, Files.readString(rows).replace("\"amount\":5", "\"amount\":105"));

    try (EmbeddedCluster cluster = openCluster(Source.EXPORT)) {
      runImport(cluster, directory.resolve("export")).assertSuccess();

      assertThat(countRecords(cluster)).containsExactly(20, 20);
      assertThat(readAmount(cluster)).isEqualTo(Value.of(105));
    }
  }

  /** Sets the flag of each run digest. A longer digest of the options keeps the field's length. */
  private static String markBegunWithoutLock(String catalog) {
    String bytes = new String(Base64.getDecoder().decode(catalog), ISO_8859_1);
    return Base64.getEncoder()
        .encodeToString(bytes.replaceAll("(/[0-9a-f]+)/false", "0$1/true").getBytes(ISO_8859_1));
  }

  private EmbeddedCluster openCluster(Source source) throws IOException {
    Path copy = directory.resolve("copy");
    return switch (source) {
      case DATA_DIRECTORY -> new EmbeddedCluster(directory.resolve("cluster/cluster.yaml"), false);
      case BACKUP -> restoreCluster(directory.resolve("partial-backup"), copy);
      case EXPORT -> {
        EmbeddedCluster cluster = startCluster(copy);
        runImport(cluster, directory.resolve("partial-export")).assertSuccess();
        yield cluster;
      }
      case BACKUP_AFTER_UPGRADE -> {
        try (EmbeddedCluster upgraded = openCluster(Source.DATA_DIRECTORY)) {
          exportCluster(upgraded, directory.resolve("upgraded"));
        }
        yield restoreCluster(directory.resolve("upgraded/backup"), copy);
      }
    };
  }

  private static void assertLocked(EmbeddedCluster cluster) {
    assertThat(cluster.commit(null, Operations.getDocument("other", "1", "")).results())
        .containsExactly(new Result.Document("1"));
    assertThat(
            cluster
                .submit(null, new Operation.RowGet("stock", KEY, false))
                .join()
                .error()
                .message())
        .contains("unfinished import");
    assertThat(cluster.submit("deposit", ADD).join().status()).isEqualTo(Status.RETRY);
    assertThat(getStatus(cluster, "put-1")).isEqualTo(Status.UNKNOWN);
  }
}
