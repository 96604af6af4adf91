package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchResponses;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static io.twofold.simulator.scripted.StoreKind.COLLECTION;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.InternalLimit;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.ScannedRanges;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages of documents, and their protection against phantoms. */
final class DocumentScanTest extends ScriptedCluster {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesListARangeOnceInKeyOrder(boolean isOnSnapshot) {
    startCluster(StoreKind.DOCUMENTS);
    List<String> keys = IntStream.range(100, 200).mapToObj(index -> "v/" + index).toList();
    commit(
        Stream.concat(keys.stream(), Stream.of("v", "v0", "v/é"))
            .map(key -> put(key, "{\"n\":1}"))
            .toArray(Operation[]::new));
    commit(put("v/110", "{}"));
    String snapshot = call(new Request.OpenSnapshot(0)).handle();

    List<Result.ScannedDocument> documents = new ArrayList<>();
    String cursor = null;
    do {
      List<Operation> scan =
          List.of(new Operation.DocumentScan(COLLECTION, "v/", "v/110", "v/é", "/n", 7, cursor));
      Result.Documents page =
          getPage(
              call(
                  isOnSnapshot
                      ? new Request.ReadSnapshot(snapshot, scan, 0)
                      : new Request.OneShot(null, scan)));
      assertThat(page.documents()).hasSizeBetween(1, 7);
      documents.addAll(page.documents());
      cursor = page.cursor();
    } while (cursor != null);

    assertThat(documents).map(Result.ScannedDocument::key).isEqualTo(keys.subList(10, 100));
    assertThat(documents).map(Result.ScannedDocument::json).startsWith(null, "1");
  }

  @ParameterizedTest
  @EnumSource(names = {"DOCUMENTS", "DOCUMENTS_AT_COORDINATOR"})
  void scanSeesOwnWritesAndDelaysOnlyInsertsIntoItsRange(StoreKind kind) {
    startCluster(kind);
    commit(put("v/1", "1"), put("v/2", "2"));
    String handle =
        beginWith(ID, put("v/3", "3"), new Operation.DocumentDelete(COLLECTION, "v/1"), scan("v/"));

    CompletableFuture<Reply> phantom = submit(createId(), put("v/4", "4"));
    commit(put("w/1", "1"));

    assertThat(phantom).isNotDone();
    assertThat(getPage(call(createCommit(handle, scan("v/")))).documents())
        .map(Result.ScannedDocument::key)
        .containsExactly("v/2", "v/3");
    assertThat(waitFor(phantom).isCommitted()).isTrue();
  }

  /** The successor's participant knows nothing of the range lock (R8). */
  @ParameterizedTest
  @CsvSource({
    "w/1, false, 0, true",
    "v/1, false, 0, false",
    "v/1, true, 0, false",
    "v/1, false, 100, false"
  })
  void staleParticipantConfirmsNoRangeThatGainedAKey(
      String key, boolean isDeletedAgain, int otherScanCount, boolean isConfirmed) {
    startCluster(StoreKind.DOCUMENTS_AT_COORDINATOR);
    Host staleHost = getLeader(COORDINATOR);
    Interceptor confirms =
        network.hold(
            matchRequests(ParticipantRequest.Confirm.class, first.shard())
                .or(matchRequests(ParticipantRequest.Confirm.class, second.shard()))
                .and(matchSender(staleHost)));
    Operation[] scans =
        IntStream.rangeClosed(0, otherScanCount)
            .mapToObj(index -> scan(index < otherScanCount ? "other/" : "v/"))
            .toArray(Operation[]::new);
    CompletableFuture<Reply> reply =
        staleHost.node().transactions().submit(createOneShot(null, LONG_TIMEOUT_MS, scans));
    waitUntilCaptured(confirms);
    network.drop(matchEndpoint(Endpoint.RAFT, COORDINATOR).and(matchReceiver(staleHost)));
    // The successor's heartbeat would end the attempt before its last check. Those of the store
    // nodes must arrive, or the participant could find no leader to send that check to.
    network.drop(
        matchReceiver(staleHost)
            .and(message -> message.address() == Endpoint.FIRST_NODE_ADDRESS)
            .and(
                message ->
                    cluster
                        .hosts()
                        .get(message.senderNodeId())
                        .config()
                        .canHold(Role.COORDINATOR)));
    pauseLeader(COORDINATOR);
    commit(put(key, "1"));
    if (isDeletedAgain) {
      commit(new Operation.DocumentDelete(COLLECTION, key));
    }

    Interceptor firstConfirmation =
        network.record(
            matchResponses(ParticipantResponse.Confirmed.class, first.shard())
                .and(matchSender(staleHost)));
    Interceptor secondConfirmation =
        network.record(
            matchResponses(ParticipantResponse.Confirmed.class, second.shard())
                .and(matchSender(staleHost)));
    staleHost.machine().resume();
    confirms.release();
    world.runFor(50);

    assertThat(world.getCounter("twofold.document.version.conflicts") == 0).isEqualTo(isConfirmed);
    if (isConfirmed) {
      // The participants have confirmed, but the deposed coordinator cannot confirm its term.
      assertThat(firstConfirmation.messages()).isNotEmpty();
      assertThat(secondConfirmation.messages()).isNotEmpty();
      assertThat(world.getCounter("twofold.coordinator.retries")).isZero();
      assertThat(waitFor(reply).status()).isEqualTo(Status.RETRY);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DOCUMENTS, 0",
    "DOCUMENTS, 1",
    "DOCUMENTS_AT_COORDINATOR, 0",
    "DOCUMENTS_AT_COORDINATOR, 1"
  })
  void scanPastTheRangeLimitStillDelaysInserts(StoreKind kind, int maxCommonRangeCount) {
    startCluster(kind);
    fillScannedRanges(maxCommonRangeCount);
    String scanner = beginWith(ID, scan("v/"));

    CompletableFuture<Reply> phantom = submit(createId(), put("v/1", "1"));
    world.runFor(500);

    assertThat(phantom).isNotDone();
    assertThat(getPage(call(createCommit(scanner, scan("v/")))).documents()).isEmpty();
    assertThat(waitFor(phantom).isCommitted()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "DOCUMENTS, 0",
    "DOCUMENTS, 1",
    "DOCUMENTS_AT_COORDINATOR, 0",
    "DOCUMENTS_AT_COORDINATOR, 1"
  })
  void onlyOneOfTwoScannersPastTheRangeLimitInsertsIntoTheirRange(
      StoreKind kind, int maxCommonRangeCount) {
    startCluster(kind);
    fillScannedRanges(maxCommonRangeCount);
    List<String> scanners = List.of(beginWith(ID, scan("v/")), beginWith(createId(), scan("v/")));

    List<CompletableFuture<Reply>> commits = new ArrayList<>();
    for (String scanner : scanners) {
      commits.add(submit(createCommit(scanner, put("v/1", "1"))));
      world.runFor(500);
    }

    assertThat(commits)
        .map(commit -> waitFor(commit).status())
        .containsExactlyInAnyOrder(Status.COMMITTED, Status.RETRY);
  }

  /** The phantom's own version is current, because it was read after the insert. */
  @Test
  void staleParticipantConfirmsNoPhantomThatTheScannerReadsLater() {
    startCluster(StoreKind.DOCUMENTS_AT_COORDINATOR);
    Host staleHost = getLeader(COORDINATOR);
    String scanner = beginWith(ID, scan("v/"));
    Interceptor steps =
        network.hold(
            matchRequests(ParticipantRequest.Execute.class, first.shard())
                .or(matchRequests(ParticipantRequest.Execute.class, second.shard()))
                .and(matchSender(staleHost)));
    CompletableFuture<Reply> reply =
        staleHost.node().transactions().submit(createStep(scanner, 2, scan("v/")));
    waitUntilCaptured(steps);
    cluster.listGateways().stream()
        .filter(host -> !host.equals(staleHost))
        .forEach(host -> network.drop(matchSender(host).and(matchReceiver(staleHost))));
    pauseLeader(COORDINATOR);

    commit(put("v/1", "1"));
    staleHost.machine().resume();
    steps.release();

    assertThat(waitFor(reply).error().message()).contains("a scanned range of collection");
  }

  /** The database still lists the deleted keys, which fill each shard's first page. */
  @Test
  void snapshotScanOfExternalDocumentsContinuesPastUnflushedDeletions() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    List<String> keys = IntStream.range(10, 30).mapToObj(index -> "v/" + index).toList();
    commit(keys.stream().map(key -> put(key, "1")).toArray(Operation[]::new));
    commit(put("v/99", "1"));
    world.runFor(1_000);
    Operation[] deletes =
        keys.stream()
            .map(key -> new Operation.DocumentDelete(COLLECTION, key))
            .toArray(Operation[]::new);
    assertThat(waitFor(submit(ID, deletes)).isCommitted()).isTrue();
    world.runFor(5);
    String snapshot = call(new Request.OpenSnapshot(0)).handle();

    Operation scan = new Operation.DocumentScan(COLLECTION, "v/", "", "", "", 1, null);
    assertThat(getPage(call(new Request.ReadSnapshot(snapshot, List.of(scan), 0))).documents())
        .map(Result.ScannedDocument::key)
        .containsExactly("v/99");
  }

  @ParameterizedTest
  @EnumSource(names = {"DOCUMENTS", "DOCUMENTS_AT_COORDINATOR"})
  void writerCommitsAfterSeveralBatchesOfScans(StoreKind kind) {
    startCluster(kind);
    String handle =
        beginWith(ID, Stream.generate(() -> scan("v/")).limit(200).toArray(Operation[]::new));

    assertThat(call(createCommit(handle, put("v/1", "1"))).isCommitted()).isTrue();
  }

  /** The simulated nodes run on this thread. A key set for each range allocates over 400 MB. */
  @Test
  void confirmationAllocatesNoMemoryForEachPairOfRangeAndKey() {
    startCluster(StoreKind.DOCUMENTS);
    String handle =
        beginWith(ID, Stream.generate(() -> scan("v/")).limit(1_000).toArray(Operation[]::new));
    Operation[] gets =
        IntStream.range(0, 10_000)
            .mapToObj(index -> new Operation.DocumentGet(COLLECTION, "v/" + index, "", false, null))
            .toArray(Operation[]::new);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(call(createCommit(handle, gets)).isCommitted()).isTrue();

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(150 << 20);
  }

  /** Makes every further scan lock a common range, or without those its whole collection. */
  private void fillScannedRanges(int maxCommonRangeCount) {
    Map<InternalLimit, Integer> limits =
        Map.of(
            ScannedRanges.MAX_RANGE_COUNT,
            0,
            ScannedRanges.MAX_COMMON_RANGE_COUNT,
            maxCommonRangeCount);
    world.setLimits(limit -> limits.getOrDefault(limit, limit.defaultValue()));
  }

  private static Operation put(String key, String json) {
    return new Operation.DocumentPut(COLLECTION, key, json);
  }

  private static Operation scan(String prefix) {
    return new Operation.DocumentScan(COLLECTION, prefix, "", "", "", 0, null);
  }

  private static Result.Documents getPage(Reply reply) {
    assertThat(reply.error()).isNull();
    return (Result.Documents) reply.results().getLast();
  }
}
