package io.twofold.archive.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.ShardCounts;
import io.twofold.objectstore.DirectoryObjectStore;
import io.twofold.objectstore.StoreUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B8: after a clock error, a time gives the right point or an error that offers the candidates. */
class PointSearchTest {
  private static final long NO_RUN = 0;

  private Archive archive;
  private long lastNumber;

  @TempDir Path directory;

  @BeforeEach
  void createArchive() throws IOException {
    DirectoryObjectStore store = new DirectoryObjectStore(directory);
    ArchiveHeader.createIfAbsent(store, "history", 1);
    archive = Archive.open(store, StoreUrl.parse(directory.toString()));
  }

  @Test
  void timeBeforeRaisedPointsOfTheFutureIsRefused() throws IOException {
    putPoints(NO_RUN, 10_000, 12_000, 900_000, 902_000, 902_001, 902_002, 902_003);

    assertThat(findNumber(12_500)).isEqualTo(2);
    assertThatThrownBy(() -> findNumber(21_000)).hasMessageContainingAll("--point", "2 (", "6 (");
    assertThat(findNumber(902_003)).isEqualTo(7);
    assertThat(findNumber(Long.MAX_VALUE)).isEqualTo(7);
  }

  @Test
  void timeAmongPointsThatASlowClockHasRaisedIsRefused() throws IOException {
    putPoints(NO_RUN, 10_000, 12_000, 12_001, 12_002, 12_003, 20_000);

    assertThatThrownBy(() -> findNumber(15_000)).hasMessageContaining("--point");
    assertThatThrownBy(() -> findNumber(12_002)).hasMessageContaining("--point");
    assertThat(findNumber(20_500)).isEqualTo(6);
  }

  @Test
  void timeInAnOutageGivesThePointBeforeIt() throws IOException {
    putPoints(NO_RUN, 10_000, 12_000, 900_000, 902_000);

    assertThat(findNumber(500_000)).isEqualTo(2);
  }

  @Test
  void runAfterRaisedPointsIsFoundByItsTimes() throws IOException {
    putPoints(NO_RUN, 10_000, 900_000, 900_001, 900_002);
    putPoints(5, 30_000, 32_000, 950_000);

    assertThat(findNumber(31_000)).isEqualTo(5);
    assertThat(findNumber(990_000)).isEqualTo(7);
  }

  @Test
  void timeThatTwoRunsCoverIsRefused() throws IOException {
    putPoints(1, 10_000, 12_000, 14_000);
    putPoints(4, 11_000, 13_000, 15_000);

    assertThatThrownBy(() -> findNumber(13_500)).hasMessageContainingAll("2 (", "5 (");
    assertThat(findNumber(12_000)).isEqualTo(2);
    assertThat(findNumber(15_500)).isEqualTo(6);
  }

  @Test
  void pointsOfASlowClockExpireNoEarlierPoint() throws IOException {
    putPoints(1, 100_000, 102_000, 104_000);
    putPoints(4, 6_000, 8_000, 110_000);

    assertThat(new PointSearch(archive).findExpiredPoint(103_000, 6).number()).isEqualTo(2);
    assertThat(new PointSearch(archive).findExpiredPoint(105_000, 6).number()).isEqualTo(5);
  }

  /** Release 0.6.0 reads only format 1, and its search for an earlier point reads later ones. */
  @Test
  void onlyTheCatalogOfAPointHasTheFormatOfItsClusterVersion() throws IOException {
    RestorePoint previous = null;
    for (int clusterVersion = 6; clusterVersion <= 8; clusterVersion++) {
      long run = clusterVersion == 6 ? NO_RUN : 1;
      String name = archive.putCatalog(Catalog.EMPTY, ++lastNumber, run, clusterVersion, previous);
      previous =
          new RestorePoint(
              lastNumber, lastNumber, 0, name, new ShardCounts(1, 1, 1), List.of(), run);
      archive.putPoint(previous);

      assertThat(archive.readPoint(lastNumber)).isEqualTo(previous);
      assertThat(archive.readCatalog(previous)).isEqualTo(Catalog.EMPTY);
    }

    assertThat(listFormatVersions("points")).containsExactly(1, 1, 1);
    assertThat(listFormatVersions("catalogs")).containsExactly(1, 2, 3);
  }

  private List<Integer> listFormatVersions(String kind) throws IOException {
    List<Integer> versions = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        if (path.toString().contains("/" + kind + "/")) {
          versions.add((int) Files.readAllBytes(path)[0]);
        }
      }
    }
    return versions;
  }

  private void putPoints(long runStartNumber, long... timesMs) throws IOException {
    for (long timeMs : timesMs) {
      archive.putPoint(
          new RestorePoint(
              ++lastNumber,
              timeMs,
              0,
              "catalog",
              new ShardCounts(1, 1, 1),
              List.of(),
              runStartNumber));
    }
  }

  private long findNumber(long timeMs) throws IOException {
    return new PointSearch(archive).getPointAt(timeMs).number();
  }
}
