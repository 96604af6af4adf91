package io.twofold.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.TableIndexes;
import io.twofold.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class RunningChecksTest {
  private final RunningChecks checks =
      new RunningChecks(
          new CheckProgress(new SimulatedWorld(1).addNode(0, _ -> {}).loop(), List::of));
  private final List<CompletableFuture<Optional<String>>> scans = new ArrayList<>();

  @Test
  void onlyARunningCheckOfTheSameIndexIsJoined() {
    List<CompletableFuture<Optional<String>>> results = List.of(checkIndex(1), checkIndex(1));
    CompletableFuture<Optional<String>> otherResult = checkIndex(2);
    assertThat(scans).hasSize(2);

    scans.getFirst().completeExceptionally(new IllegalStateException("the snapshot is lost"));
    assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
    CompletableFuture<Optional<String>> repeatedResult = checkIndex(1);
    scans.getLast().complete(Optional.of("duplicate"));

    assertThat(repeatedResult).isCompletedWithValue(Optional.of("duplicate"));
    assertThat(otherResult).isNotDone();
  }

  @Test
  void failedCheckIsContinuedUnderTheSameCatalog() {
    List<Long> startedVersions = new ArrayList<>();
    for (long version : List.of(5L, 5L, 6L)) {
      var _ =
          checks.joinOrResume(
              createKey(1),
              version,
              () -> {
                startedVersions.add(version);
                return createCheck(
                    CompletableFuture.failedFuture(new IllegalStateException("lost")));
              });
    }

    assertThat(startedVersions).containsExactly(5L, 6L);
  }

  private static RunningChecks.Key createKey(int indexId) {
    TableIndexes.Index index =
        new TableIndexes.Index(
            indexId, "by_plate", List.of("plate"), true, null, TableIndexes.Phase.VALIDATING);
    return new RunningChecks.Key(true, 1, index, List.of());
  }

  private CompletableFuture<Optional<String>> checkIndex(int indexId) {
    return checks.joinOrResume(
        createKey(indexId),
        scans.size(),
        () -> {
          scans.add(new CompletableFuture<>());
          return createCheck(scans.getLast());
        });
  }

  private static RunningChecks.Check createCheck(CompletableFuture<Optional<String>> result) {
    return new RunningChecks.Check() {
      @Override
      public CompletableFuture<Optional<String>> findViolation() {
        return result;
      }

      @Override
      public void trackPosition(
          CheckProgress.Position start, Consumer<CheckProgress.Position> listener) {}
    };
  }
}
