package io.twofold.experiments.limits;

import static io.twofold.client.Operations.getRow;

import io.twofold.client.TwofoldClient;
import io.twofold.databases.PostgresServer;
import io.twofold.experiments.limits.RawClient.Answer;
import io.twofold.experiments.limits.SizeLimits.Limit;
import io.twofold.model.ClusterChange;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.SplitStatus;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.process.Signal;
import io.twofold.runtime.process.Waiting;
import io.twofold.runtime.system.ConnectionLimit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Sends requests just below, at and above each documented limit, from many clients, over each
 * protocol with TLS, to three nodes with all roles. It then holds locks, connections and unread
 * replies, and mixes the large requests while nodes fail. Last come the requests that a node
 * amplifies: lookups, snapshots, probes and splits, and on a second cluster with PostgreSQL,
 * attachments and dry runs.
 *
 * <p>It exits with 1 if a node ends, a final answer is wrong, or a case gets no final answer.
 *
 * <p>Arguments: a {@code bin/twofold}, a new directory, the base port, the nodes' JVM options, and
 * optionally a regular expression that selects cases.
 */
public final class LimitsSweep {
  private static final int CLIENT_COUNT = 32;
  private static final Duration CASE_DURATION = Duration.ofSeconds(3);
  private static final Duration MIXED_DURATION = Duration.ofSeconds(45);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(40);
  private static final Duration AMPLIFIED_DURATION = Duration.ofSeconds(20);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration SPLIT_TIMEOUT = Duration.ofMinutes(5);
  private static final int SPLIT_SHARD_COUNT = 32;
  private static final int BACKOFF_MS = 500;
  private static final int IDLE_MS = 5_000;

  /** A little over 256 MiB, at 256 bytes a lock. */
  private static final int LOCK_COUNT = 1_050_000;

  private interface ClientTask {
    void run(int clientIndex, Tally tally) throws Exception;
  }

  private interface IdleTask {
    void run(IdleClients clients) throws Exception;
  }

  private final TlsCluster cluster;
  private final Pattern selection;
  private final Queue<String> failures;
  private String caseName = "";
  private long caseStartNanos;

  private LimitsSweep(TlsCluster cluster, Pattern selection, Queue<String> failures)
      throws Exception {
    this.cluster = cluster;
    this.selection = selection;
    this.failures = failures;
    cluster.startNodes();
    awaitHealth();
  }

  public static void main(String[] arguments) throws Exception {
    Path launcher = Path.of(arguments[0]);
    Path directory = Path.of(arguments[1]);
    int basePort = Integer.parseInt(arguments[2]);
    Pattern selection = Pattern.compile(arguments.length > 4 ? arguments[4] : "");
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    try (TlsCluster cluster =
        new TlsCluster(launcher, directory.resolve("built-in"), basePort, arguments[3])) {
      LimitsSweep sweep = new LimitsSweep(cluster, selection, failures);
      try (TwofoldClient client = cluster.connectClient()) {
        SizeLimits.loadData(client);
        AmplifiedRequests.loadData(client);
      }
      sweep.runSizeCases();
      sweep.runIdleCases();
      sweep.runMixedCases();
      sweep.runAmplifiedCases();
    }
    if (selection.matcher("dry runs").find() || selection.matcher("attachments").find()) {
      try (PostgresServer postgres =
          new PostgresServer(directory.resolve("postgresql"), basePort + 10)) {
        postgres.start();
        AmplifiedRequests.createSqlTables(postgres);
        try (TlsCluster cluster =
            new TlsCluster(
                launcher,
                directory.resolve("external"),
                basePort,
                arguments[3],
                "--row-store=" + postgres.getUrl())) {
          new LimitsSweep(cluster, selection, failures).runSqlCases();
        }
      }
    }
    failures.stream().distinct().forEach(failure -> System.out.println("FAILED " + failure));
    System.exit(failures.isEmpty() ? 0 : 1);
  }

  private void runAmplifiedCases() throws Exception {
    try (TwofoldClient client = cluster.connectClient()) {
      runAmplifiedCase(
          "lookups",
          index -> client.call(SizeLimits.createRequest(AmplifiedRequests.createLookups(index))));
      runAmplifiedCase(
          "snapshots", index -> readSnapshot(client, AmplifiedRequests.createLookups(index)));
      IntFunction<Reply> probedWrite =
          index ->
              client.call(SizeLimits.createRequest(AmplifiedRequests.createProbedWrites(index)));
      runAmplifiedCase("probes", probedWrite);
      runCase(
          "splits",
          (index, tally) -> {
            if (index == 0) {
              splitRowShards(client, tally);
            } else {
              sendRequests(
                  SizeLimits.WRITTEN_ROWS, Protocol.STREAM, index, 0, MIXED_DURATION, tally);
            }
          });
      runAmplifiedCase("probes after splits", probedWrite);
    }
  }

  private void runSqlCases() throws Exception {
    try (TwofoldClient client = cluster.connectClient()) {
      runCase(
          "attachments",
          (index, tally) ->
              attachTable(
                  client, "attached" + index % AmplifiedRequests.ATTACHED_TABLE_COUNT, tally));
      attachTable(client, AmplifiedRequests.GENERATED_TABLE, new Tally());
      runAmplifiedCase(
          "dry runs",
          index ->
              client.call(SizeLimits.createRequest(AmplifiedRequests.createExpandedWrites(index))));
    }
  }

  /**
   * All clients call for a while, and then the first goes on alone until any has a final answer.
   * The data decides whether that is COMMITTED or TOO_LARGE.
   */
  private void runAmplifiedCase(String name, IntFunction<Reply> call) throws Exception {
    runCase(
        name,
        (index, tally) -> {
          do {
            Reply reply = call.apply(index);
            TransactionError error = reply.error();
            Answer answer =
                new Answer(
                    reply.status().name(),
                    error == null ? "" : error.code().name(),
                    error == null ? "" : error.message());
            tally.addAnswer(answer.toString(), answer.message());
            if (answer.isFinal() && error != null && error.code() != ErrorCode.TOO_LARGE) {
              addFailure("got " + answer + ": " + answer.message());
            }
            Thread.sleep(BACKOFF_MS);
          } while (!hasElapsed(
              index > 0 || hasFinalAnswer(tally) ? AMPLIFIED_DURATION : RECOVERY_TIMEOUT));
          if (index == 0 && !hasFinalAnswer(tally)) {
            addFailure("no client got a final answer");
          }
        });
  }

  private static boolean hasFinalAnswer(Tally tally) {
    return tally.hasAnswer("COMMITTED") || tally.hasAnswer("ABORTED/TOO_LARGE");
  }

  private static Reply readSnapshot(TwofoldClient client, List<Operation> operations) {
    Reply opened = client.call(new Request.OpenSnapshot(0));
    String snapshot = opened.handle();
    if (snapshot == null) {
      return opened;
    }
    Reply reply = client.call(new Request.ReadSnapshot(snapshot, operations, 0));
    client.call(new Request.CloseSnapshot(snapshot));
    return reply;
  }

  private static void attachTable(TwofoldClient client, String name, Tally tally) {
    try {
      client.await(client.changeSchema(new SchemaChange.AttachTable(name)));
      tally.addAnswer("attached", "");
    } catch (TwofoldException e) {
      tally.addAnswer(e.getStatus() + "/" + e.getError().code(), e.getError().message());
    }
  }

  private void splitRowShards(TwofoldClient client, Tally tally) {
    client.await(client.changeCluster(new ClusterChange.SplitRole(Role.ROW, SPLIT_SHARD_COUNT)));
    Supplier<SplitStatus> splits = () -> client.await(client.getStatus()).splits();
    if (!Waiting.waitUntil(SPLIT_TIMEOUT, () -> isHealthy() && splits.get().pending().isEmpty())) {
      addFailure("splits are still pending");
    }
    SplitStatus last = splits.get();
    tally.addAnswer(last.completed().size() + " splits", Objects.toString(last.failure(), ""));
  }

  private void runSizeCases() throws Exception {
    for (Limit limit : SizeLimits.ALL) {
      for (Protocol protocol : Protocol.values()) {
        String name = limit.name() + " " + protocol.name().toLowerCase(Locale.ROOT);
        runCase(
            name + " below and at",
            (index, tally) ->
                sendRequests(limit, protocol, index, -(index % 2), CASE_DURATION, tally));
        runCase(
            name + " above",
            (index, tally) -> sendRequests(limit, protocol, index, 1, Duration.ZERO, tally));
      }
    }
    runCase("locks", this::acquireLocks);
  }

  private void runIdleCases() throws Exception {
    int connectionCount = ConnectionLimit.MAX_CONNECTIONS_PER_PORT / CLIENT_COUNT + 1;
    for (int paddingBytes : new int[] {0, 15_000}) {
      runIdleCase(
          "connections, " + paddingBytes + " header bytes",
          clients -> {
            for (int index = 0; index < connectionCount; index++) {
              clients.openGrpcConnection();
              clients.openHttpConnection("tail0", paddingBytes);
            }
          });
    }
    runIdleCase("unread http", clients -> clients.openHttpConnection("full", 0));
    runIdleCase("unread large replies", clients -> clients.openUnreadStreams(2, "half", 2));
    runIdleCase("unread small replies", clients -> clients.openUnreadStreams(1_000, "small", 1));
    runIdleCase("unread tiny replies", clients -> clients.openUnreadStreams(50, "tail0", 200));
  }

  private void runMixedCases() throws Exception {
    List<Limit> writes = List.of(SizeLimits.WRITTEN_ROWS, SizeLimits.REQUEST, SizeLimits.DOCUMENT);
    runMixedCase("mixed", SizeLimits.ALL, false);
    runMixedCase("faults, updates", List.of(SizeLimits.WRITTEN_ROWS), true);
    runMixedCase("faults, writes", writes, true);
    runMixedCase("faults, all", SizeLimits.ALL, true);
  }

  private void runMixedCase(String name, List<Limit> limits, boolean hasFaults) throws Exception {
    runCase(
        name,
        (index, tally) -> {
          if (hasFaults && index == 0) {
            injectFaults();
          } else {
            Protocol protocol = Protocol.values()[index / limits.size() % Protocol.values().length];
            Limit limit = limits.get((index + index / 9) % limits.size());
            sendRequests(limit, protocol, index, 0, MIXED_DURATION, tally);
          }
        });
  }

  private void runIdleCase(String name, IdleTask task) throws Exception {
    CyclicBarrier allOpened = new CyclicBarrier(CLIENT_COUNT);
    runCase(
        name,
        (_, tally) -> {
          try (IdleClients clients = new IdleClients(cluster, tally)) {
            task.run(clients);
            allOpened.await();
            Thread.sleep(IDLE_MS);
          }
        });
  }

  private void runCase(String name, ClientTask task) throws Exception {
    if (!selection.matcher(name).find()) {
      return;
    }
    caseName = name;
    caseStartNanos = System.nanoTime();
    Tally tally = new Tally();
    List<Callable<Integer>> clients = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int clientIndex = index;
      clients.add(
          () -> {
            task.run(clientIndex, tally);
            return clientIndex;
          });
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(CLIENT_COUNT)) {
      for (Future<Integer> client : threads.invokeAll(clients)) {
        client.get();
      }
    }
    System.out.printf(
        "%-36s %3d s %5d MiB  %s%n",
        name, getCaseDuration().toSeconds(), cluster.measurePeakResidentMib(), tally);
    tally.printMessages();
    awaitHealth();
  }

  /** Sends requests for {@code duration}, and beyond it until any client has a final answer. */
  private void sendRequests(
      Limit limit, Protocol protocol, int clientIndex, int excess, Duration duration, Tally tally)
      throws Exception {
    String expected = excess > 0 ? limit.refusal() : "COMMITTED";
    try (RawClient client = new RawClient(cluster, clientIndex)) {
      byte[] request = null;
      do {
        request = request == null ? limit.encodeRequest(protocol, clientIndex, excess) : request;
        Answer answer = client.sendRequest(protocol, request);
        tally.addAnswer(answer.toString(), answer.isFinal() ? "" : answer.message());
        if (answer.isFinal()) {
          request = null;
          if (!answer.toString().equals(expected)) {
            addFailure("expected " + expected + ", got " + answer + ": " + answer.message());
          }
        } else {
          Thread.sleep(BACKOFF_MS);
        }
      } while (!hasElapsed(tally.hasAnswer(expected) ? duration : PROGRESS_TIMEOUT));
    }
    if (!tally.hasAnswer(expected)) {
      addFailure("no client got " + expected);
    }
  }

  /** Locks absent rows of one shard until it is refused, which must not be final. */
  private void acquireLocks(int clientIndex, Tally tally) {
    try (TwofoldClient client = cluster.connectClient()) {
      Reply reply = client.call(new Request.Begin("locks" + clientIndex, 60_000, null));
      String handle = String.valueOf(reply.handle());
      int lockCount = 0;
      for (int step = 1; reply.status() == Status.ACTIVE && lockCount < LOCK_COUNT; step++) {
        int firstIndex = lockCount;
        List<Operation> reads =
            SizeLimits.listOperations(
                Limits.MAX_OPERATIONS,
                index ->
                    getRow(
                        SizeLimits.TABLE,
                        SizeLimits.createKey(1_000 + clientIndex, firstIndex + index)));
        reply = client.call(new Request.Execute(handle, step, reads, 0));
        lockCount += reads.size();
      }
      TransactionError error = reply.error();
      tally.addAnswer(
          reply.status() + " after " + lockCount / 100_000 + "00k",
          error == null ? "" : error.message());
      if (reply.status() == Status.ABORTED) {
        addFailure("lock " + lockCount + " got " + error);
      }
      client.call(new Request.Abandon(handle));
    }
  }

  private void injectFaults() throws Exception {
    for (int round = 0; !hasElapsed(MIXED_DURATION); round++) {
      int nodeIndex = round % TlsCluster.HOSTS.size();
      Thread.sleep(8_000);
      if (round % 2 == 0) {
        cluster.signalNode(nodeIndex, Signal.STOP);
        Thread.sleep(3_000);
        cluster.signalNode(nodeIndex, Signal.CONT);
      } else {
        cluster.restartNode(nodeIndex, 2_000);
      }
    }
  }

  private void awaitHealth() throws Exception {
    for (int attempt = 0; attempt < 40; attempt++) {
      int endedCount = cluster.restartEndedNodes();
      if (endedCount > 0) {
        addFailure(endedCount + " of the nodes ended");
        System.out.println(endedCount + " of the nodes ENDED");
      }
      if (Waiting.waitUntil(Duration.ofSeconds(3), this::isHealthy)) {
        return;
      }
    }
    throw new IllegalStateException("the cluster is not healthy after the case " + caseName);
  }

  private boolean isHealthy() {
    try (TwofoldClient client = cluster.connectClient()) {
      return client.await(client.getStatus()).isHealthy();
    } catch (TwofoldException _) {
      return false;
    }
  }

  private void addFailure(String description) {
    failures.add(caseName + ": " + description);
  }

  private Duration getCaseDuration() {
    return Duration.ofNanos(System.nanoTime() - caseStartNanos);
  }

  private boolean hasElapsed(Duration duration) {
    return getCaseDuration().compareTo(duration) >= 0;
  }
}
