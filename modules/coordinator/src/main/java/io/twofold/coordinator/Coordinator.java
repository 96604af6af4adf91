package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.twofold.coordinator.admission.CreditGate;
import io.twofold.coordinator.commit.CommitDelivery;
import io.twofold.coordinator.commit.DecisionGate;
import io.twofold.coordinator.commit.DecisionLog;
import io.twofold.coordinator.feed.FeedLog;
import io.twofold.coordinator.outcome.Retention;
import io.twofold.coordinator.outcome.SeenIds;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.DurabilityQueue;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.AttemptMemory;
import io.twofold.transaction.PreparedAttemptGauge;
import io.twofold.transaction.TransactionSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** The leader of one coordinator shard during one term. It holds the state that its parts share. */
public final class Coordinator {
  /** The reply to every open request when the leadership ends: it may have committed (R2). */
  public static final CoordinatorReply NOT_LEADER =
      CoordinatorReply.ofError(
              Status.UNKNOWN, ErrorCode.UNAVAILABLE, "the coordinator shard's leader changed")
          .withRedelivery(CoordinatorReply.Redelivery.RESEND);

  /** The reply to work that must be bound again, to a newer catalog. It changes nothing. */
  public static final CoordinatorReply STALE_CATALOG =
      CoordinatorReply.ofError(
              Status.RETRY,
              ErrorCode.UNAVAILABLE,
              "a schema changed while the request was under way")
          .withRedelivery(CoordinatorReply.Redelivery.REBIND);

  /** Replaces {@link #STALE_CATALOG} if the id has an outcome, or an earlier send got no reply. */
  public static final CoordinatorReply STALE_CATALOG_IN_DOUBT =
      CoordinatorReply.ofError(Status.UNKNOWN, requireNonNull(STALE_CATALOG.error()))
          .withRedelivery(CoordinatorReply.Redelivery.REBIND);

  static final CoordinatorReply FOREIGN_HANDLE =
      CoordinatorReply.ofError(
          Status.INVALID, ErrorCode.PERMISSION_DENIED, "another token began this transaction");

  public static final int TICK_MS = 25;

  static final int MAX_UNRESERVED_RESULT_BYTES = 1 << 10;

  final EventLoop loop;
  final int shardIndex;
  final long term;
  final ShardMap foundingMap;
  final TransactionTable table;
  final DecisionLog decisionLog;
  final ParticipantLinks links;
  final CreditGate credits;
  final CommitDelivery commitDelivery;
  final DurabilityQueue<Transaction> committing;
  final DecisionGate decisionGate = new DecisionGate();
  final HandoverDrain handoverDrain;
  final RunningReads reads = new RunningReads();
  final WriteGroups writeGroups;
  final DeadlockHistory deadlockHistory;
  final RestartQueue restartQueue;
  final ByteBudget.Account resultMemory;
  final AttemptMemory attemptMemory;
  final MinCatalogVersion minCatalogVersion;
  final FeedLog feed;
  final Counter retryCounter;
  final StageTimers stageTimers;
  final Counter deadlockCounter;
  final AttemptPreloader preloader;
  final TransactionStarter starter;
  final CohortRunner cohortRunner;
  final ReadScheduler readScheduler;
  final CallHandler callHandler;

  /** Counts an attempt from its prepare requests until it aborts or its commit is acknowledged. */
  final PreparedAttemptGauge preparedGauge;

  final CoordinatorInspector inspector = new CoordinatorInspector(this);
  private final ReplicatedStore store;

  private final Call unansweredCalls = Call.createListHead();
  private final SeenIds seenIds;
  private final ResponseHandler responseHandler;
  private final Counter inheritedCommitCounter;
  private IntConsumer backlogListener = _ -> {};
  private int reportedBacklogCount;

  private boolean isClosed;
  private Supplier<Optional<TransactionError>> clientRefusals = Optional::empty;
  private long wallClockMs;
  private long wallClockReadAtMs = Long.MIN_VALUE;

  private Coordinator(
      ReplicatedStore store,
      ClusterContext context,
      Retention.Policy retentionPolicy,
      Retention.Policy feedPolicy) {
    this.store = store;
    loop = store.loop();
    shardIndex = store.shard().index();
    term = store.term();
    foundingMap = context.foundingMap();
    table = new TransactionTable(loop, term, this::promoteMember);
    seenIds = new SeenIds(store, table::hashKey);
    decisionLog = new DecisionLog(store, decisionGate, retentionPolicy, context.catalog());

    deadlockHistory = new DeadlockHistory(loop);
    restartQueue = new RestartQueue(loop);
    minCatalogVersion = new MinCatalogVersion(store, context.catalog());
    feed = new FeedLog(store, context.catalog(), feedPolicy);
    links = new ParticipantLinks(loop, context, shardIndex, term);

    preparedGauge = new PreparedAttemptGauge(context.meters(), store.shard());
    store.onClose(preparedGauge::close);
    resultMemory = context.budgets().replies().openAccount();
    store.onClose(resultMemory::close);
    attemptMemory = new AttemptMemory(store.shard(), context.budgets().participants());
    store.onClose(attemptMemory::close);
    commitDelivery = new CommitDelivery(store, links, preparedGauge);
    preloader = new AttemptPreloader(table);
    committing = new DurabilityQueue<>(store, preloader::handleCommitted);
    handoverDrain = new HandoverDrain(store, decisionGate);
    store.setHandoverCheck(handoverDrain::prepareHandover);
    credits =
        new CreditGate(
            links,
            this::getWallClockMs,
            shardIndex,
            term,
            context.settings().get(CoordinatorSettings.ADMISSION_WINDOW),
            context.settings().get(CoordinatorSettings.MAX_QUEUED_REQUESTS));
    int maxRunningTransactions =
        context.settings().get(TransactionSettings.MAX_RUNNING_TRANSACTIONS);
    writeGroups = new WriteGroups(loop, links, maxRunningTransactions, context.meters());
    stageTimers = new StageTimers(context.meters());
    retryCounter = context.meters().counter("twofold.coordinator.retries");
    deadlockCounter = context.meters().counter("twofold.deadlock.wounds");
    inheritedCommitCounter = context.meters().counter("twofold.coordinator.inherited.commits");
    starter = new TransactionStarter(this, store, maxRunningTransactions);
    cohortRunner = new CohortRunner(this, store, context.meters());
    readScheduler =
        new ReadScheduler(
            store,
            cohortRunner.waves,
            context.settings().get(CoordinatorSettings.MAX_TICK_MS),
            context.meters());
    callHandler = new CallHandler(this, store, seenIds);
    responseHandler = new ResponseHandler(this, store, context.meters());
  }

  /** Takes over a shard. It answers no inquiry before it knows every unfinished commit (R3). */
  public static void start(
      ReplicatedStore store,
      ClusterContext context,
      Retention.Policy retentionPolicy,
      Retention.Policy feedPolicy,
      Consumer<Coordinator> onReady) {
    Coordinator coordinator = new Coordinator(store, context, retentionPolicy, feedPolicy);
    IntConsumer onResumed =
        commitCount -> {
          coordinator.inheritedCommitCounter.increment(commitCount);
          coordinator.registerHandlers();
          new DeadlockResolver(coordinator, context.router()).serve(store.shard());
          onReady.accept(coordinator);
        };
    Runnable recover =
        () ->
            coordinator.decisionLog.recover(
                () -> coordinator.commitDelivery.resumeCommits(onResumed));
    coordinator.minCatalogVersion.load(() -> coordinator.feed.load(recover));
  }

  /** Has {@code listener} told by how much the backlog of transactions that wait to start grows. */
  public void setBacklogListener(IntConsumer listener) {
    backlogListener = listener;
  }

  /**
   * Refuses every transaction and outcome lookup while {@code errors} has one, because outcomes may
   * be lost (R40).
   */
  public void refuseClients(Supplier<Optional<TransactionError>> errors) {
    clientRefusals = errors;
  }

  /** Returns whether {@code work} is bound to a catalog under which it may commit. */
  boolean admits(Work work) {
    return minCatalogVersion.admitsUnaffected(work)
        && (!feed.isEnabled()
            || !work.hasUnrecordedWrites()
            || feed.admitsUnrecordedWrites(work.catalogVersion()));
  }

  public FeedLog getFeed() {
    return feed;
  }

  public DecisionGate getDecisionGate() {
    return decisionGate;
  }

  /**
   * Readies a call for {@link #submitAll}, on the thread that has its request in the processor's
   * cache. The request's timeout counts from {@code nowMs}.
   */
  public void prepareCall(Call call, long nowMs) {
    call.prepare(table, nowMs);
  }

  /** Handles prepared calls on the shard's loop. Only the first step of an attempt waits (R70). */
  public void submitAll(List<? extends Call> calls) {
    if (isClosed) {
      calls.forEach(call -> call.onLeaderReply(NOT_LEADER));
      return;
    }
    preloader.preloadCalls(calls);
    TransactionError clientRefusal = clientRefusals.get().orElse(null);
    // Other calls may hold locks, and so go ahead of the one-shot transactions of their batch.
    List<Call> oneShots = new ArrayList<>(calls.size());
    for (Call call : calls) {
      call.open(unansweredCalls, loop.nowMs());
      if (clientRefusal != null && !isNeededForBackup(call.getRequest())) {
        call.reply(
            CoordinatorReply.ofError(
                call.key == null ? Status.RETRY : Status.UNKNOWN, clientRefusal));
      } else if (call.getRequest() instanceof CoordinatorRequest.OneShot) {
        oneShots.add(call);
      } else {
        callHandler.handleCall(call);
      }
    }
    oneShots.forEach(callHandler::handleCall);
    reportBacklog();
  }

  void reportBacklog() {
    int backlogCount = isClosed ? 0 : credits.getBacklogCount() + callHandler.getLookupCount();
    if (backlogCount != reportedBacklogCount) {
      backlogListener.accept(backlogCount - reportedBacklogCount);
      reportedBacklogCount = backlogCount;
    }
  }

  /** A cut waits until the pending schema changes are published. */
  private static boolean isNeededForBackup(CoordinatorRequest request) {
    return request instanceof CoordinatorRequest.RequireCatalogVersion
        || request instanceof CoordinatorRequest.Feed;
  }

  /** Returns the Unix time, which is read once for each value of the loop's clock. */
  long getWallClockMs() {
    if (wallClockReadAtMs != loop.nowMs()) {
      wallClockReadAtMs = loop.nowMs();
      wallClockMs = Math.max(0, loop.wallClockMs());
    }
    return wallClockMs;
  }

  /** Runs {@code onConfirmed} once a quorum shows that no later term had begun at this call. */
  void confirmTerm(Runnable onConfirmed) {
    store.confirmTerm(
        () -> {
          if (!isClosed) {
            onConfirmed.run();
          }
        });
  }

  private void registerHandlers() {
    loop.register(Endpoint.COORDINATOR.getAddress(store.shard()), responseHandler);
    inspector.serve(store.shard());
    seenIds.scheduleScan();
    loop.scheduleRepeating(TICK_MS, this::onTick);
    store.onClose(
        () -> {
          isClosed = true;
          reportBacklog();
          unansweredCalls.replyToList(NOT_LEADER);
        });
  }

  private Attempt promoteMember(Call call, Cohort cohort, int member) {
    return cohortRunner.createAttempt(call, cohort, member);
  }

  private void onTick() {
    links.onTick();
    credits.onTick(commitDelivery.getDecisionDelayMs());
    cohortRunner.onTick();
    readScheduler.onTick();
    table.sweep();
    links.refillResendBudget();
    commitDelivery.onTick(credits);
    reportBacklog();
  }
}
