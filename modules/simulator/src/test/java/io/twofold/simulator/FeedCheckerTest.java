package io.twofold.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.checker.HistoryChecker;
import io.twofold.checker.Violation;
import io.twofold.checker.workload.Workload;
import io.twofold.checker.workload.WorkloadOptions;
import io.twofold.model.ClusterService;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.TransactionService;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The feed's checker accepts a correct feed, and reports each way of damaging its pages. */
final class FeedCheckerTest {
  private static final int FINISH_TIMEOUT_SECONDS = 10;
  private static final int LOAD_DURATION_MS = 10_000;
  private static final long WAIT_TIMEOUT_MS = 30_000;

  private final SimulatedWorld world = new SimulatedWorld(1);

  enum Damage {
    LOST_TRANSACTION("the feed contradicts"),
    LOST_WRITE("replays to"),
    REPEATED_TRANSACTION("is out of order"),
    REVERSED_PAGE("is out of order"),
    LOST_RENAME("column"),
    LOST_COLLECTION_DROP("changes nothing");

    final String expectedReport;

    Damage(String expectedReport) {
      this.expectedReport = expectedReport;
    }

    List<FeedTransaction> damagePage(List<FeedTransaction> page) {
      return switch (this) {
        case LOST_TRANSACTION ->
            omitEntries(page, entry -> entry.id().endsWith("7") && entry.schemaChange() == null);
        case LOST_WRITE -> page.stream().map(Damage::omitSecondWrite).toList();
        case REPEATED_TRANSACTION ->
            page.stream().flatMap(entry -> Stream.of(entry, entry)).toList();
        case REVERSED_PAGE -> page.reversed();
        case LOST_RENAME ->
            omitEntries(page, entry -> entry.schemaChange() instanceof SchemaChange.RenameColumn);
        case LOST_COLLECTION_DROP ->
            omitEntries(page, entry -> entry.schemaChange() instanceof SchemaChange.DropCollection);
      };
    }

    private static List<FeedTransaction> omitEntries(
        List<FeedTransaction> page, Predicate<FeedTransaction> isOmitted) {
      return page.stream().filter(isOmitted.negate()).toList();
    }

    private static FeedTransaction omitSecondWrite(FeedTransaction entry) {
      return entry.operations().size() != 2
          ? entry
          : new FeedTransaction(
              entry.id(),
              entry.commitTime(),
              entry.position(),
              entry.catalogVersion(),
              entry.operations().subList(0, 1),
              null);
    }
  }

  @Test
  void correctFeedPasses() {
    assertThat(runWorkload(UnaryOperator.identity())).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void damagedFeedIsReported(Damage damage) {
    assertThat(runWorkload(damage::damagePage))
        .allMatch(violation -> violation.kind() == Violation.Kind.FEED)
        .anyMatch(violation -> violation.toString().contains(damage.expectedReport));
  }

  @Test
  void replayMayTakeLongerThanTheFinishTimeout() {
    long startMs = world.nowMs();

    // The delays of the pages add up to 25 to 35 s, depending on the number of commits.
    assertThat(runWorkloadThrough(client -> delayFeedReads(client, 400), 2 * WAIT_TIMEOUT_MS))
        .isEmpty();

    assertThat(world.nowMs() - startMs)
        .isGreaterThan(LOAD_DURATION_MS + 2 * 1_000L * FINISH_TIMEOUT_SECONDS);
  }

  @Test
  void feedThatDoesNotAnswerExhaustsTheFinishTimeout() {
    assertThatThrownBy(
            () -> runWorkloadThrough(client -> delayFeedReads(client, 60_000), WAIT_TIMEOUT_MS))
        .hasRootCauseInstanceOf(TimeoutException.class);
  }

  /** Also shortens the pages to 20 transactions. */
  private static TransactionService delayFeedReads(SimulatedClient client, int delayMs) {
    return request -> {
      if (request instanceof Request.ReadFeed read) {
        CompletableFuture<Request> delayed = new CompletableFuture<>();
        client.schedule(delayMs, () -> delayed.complete(new Request.ReadFeed(read.cursor(), 20)));
        return delayed.thenCompose(client::submit);
      }
      return client.submit(request);
    };
  }

  private List<Violation> runWorkload(UnaryOperator<List<FeedTransaction>> pageFilter) {
    return runWorkloadThrough(
        client ->
            request -> client.submit(request).thenApply(reply -> filterReply(reply, pageFilter)),
        WAIT_TIMEOUT_MS);
  }

  private List<Violation> runWorkloadThrough(
      Function<SimulatedClient, TransactionService> serviceFactory, long waitTimeoutMs) {
    Timeline timeline = new Timeline(world, null);
    SimulatedCluster cluster =
        new SimulatedCluster(
            world,
            SimulatedCluster.createConfig(
                List.of(List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)),
                new ShardCounts(2, 1, 1),
                1,
                Settings.DEFAULTS),
            1);
    SimulatedClient client = new SimulatedClient(cluster, timeline);
    cluster.waitUntilHealthy();
    Workload.SCHEMA.forEach(cluster::changeSchema);
    String cursor =
        cluster
            .waitFor("the feed starts", client.submit(new Request.EnableFeed(null)))
            .findFeedPage()
            .cursor();
    TransactionService service = serviceFactory.apply(client);
    Workload workload = new Workload(service, client, 1, new WorkloadOptions(2, 20, 8, 0, 500));
    workload.followFeed(cursor, () -> cluster.callGateway(ClusterService::getCatalog));
    ChangingSchemaWriter schemaWriter = new ChangingSchemaWriter(cluster, client, timeline);

    workload.start();
    schemaWriter.start();
    world.runFor(LOAD_DURATION_MS);
    schemaWriter.stop();

    var history = workload.finishWithin(FINISH_TIMEOUT_SECONDS);
    world.runUntil("the workload ends", waitTimeoutMs, history::isDone);
    return HistoryChecker.check(history.join());
  }

  private static Reply filterReply(Reply reply, UnaryOperator<List<FeedTransaction>> pageFilter) {
    Result.Feed page = reply.findFeedPage();
    if (page == null) {
      return reply;
    }
    List<Result> results =
        List.of(new Result.Feed(pageFilter.apply(page.transactions()), page.cursor()));
    return new Reply(null, reply.status(), results, null, false, false, reply.handle(), null);
  }
}
