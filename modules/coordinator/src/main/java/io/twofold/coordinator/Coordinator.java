package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.twofold.coordinator.admission.CreditGate;
import io.twofold.coordinator.admission.CreditWindow;
import io.twofold.coordinator.commit.CommitDelivery;
import io.twofold.coordinator.commit.DecisionGate;
import io.twofold.coordinator.commit.DecisionLog;
import io.twofold.coordinator.feed.FeedLog;
import io.twofold.coordinator.outcome.Fingerprints;
import io.twofold.coordinator.outcome.Outcome;
import io.twofold.coordinator.outcome.Retention;
import io.twofold.coordinator.outcome.SeenIds;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.DurabilityQueue;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Message;
import io.twofold.runtime.MessageGroup;
import io.twofold.runtime.MessageHandler;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.AttemptMemory;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.PreparedAttemptGauge;
import io.twofold.transaction.TransactionSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leader of one coordinator shard during one term. It routes requests to transactions. */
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

  private static final CoordinatorReply INVALID_HANDLE =
      CoordinatorReply.ofError(
          Status.INVALID, ErrorCode.MALFORMED, "handle is not one that begin returned");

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
  final ByteBudget.Account resultMemory;
  final AttemptMemory attemptMemory;
  final MinCatalogVersion minCatalogVersion;
  final FeedLog feed;
  final Counter retryCounter;
  final StageTimers stageTimers;
  final Counter deadlockCounter;
  final CoordinatorReply timeoutRefusal;

  /** Counts an attempt from its prepare requests until it aborts or its commit is acknowledged. */
  final PreparedAttemptGauge preparedGauge;

  final CoordinatorInspector inspector = new CoordinatorInspector(this);
  private final ReplicatedStore store;

  private final Call unansweredCalls = Call.createListHead();
  private final SeenIds seenIds;
  private final AttemptPreloader preloader;
  private final ParticipantResponse.Decoder decoder = new ParticipantResponse.Decoder();
  private final int maxRunningTransactions;
  private final CoordinatorReply fullRefusal;
  private final CoordinatorReply diskRefusal;
  private final Counter inheritedCommitCounter;
  private final Counter presumedAbortCounter;
  private final boolean isChild;
  private IntConsumer backlogListener = _ -> {};
  private int reportedBacklogCount;

  /** The new transactions that await the lookup of their id's outcome. */
  private int lookupCount;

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
    isChild = context.foundingMap().isChild(store.shard());
    table = new TransactionTable(loop, term);
    seenIds = new SeenIds(loop::getLimit);
    decisionLog = new DecisionLog(store, decisionGate, retentionPolicy, context.catalog());

    deadlockHistory = new DeadlockHistory(loop);
    minCatalogVersion = new MinCatalogVersion(store, context.catalog());
    feed = new FeedLog(store, context.catalog(), feedPolicy);
    links = new ParticipantLinks(loop, context);

    preparedGauge = new PreparedAttemptGauge(context.meters(), store.shard());
    store.onClose(preparedGauge::close);
    resultMemory = context.budgets().replies().openAccount();
    store.onClose(resultMemory::close);
    attemptMemory = new AttemptMemory(store.shard(), context.budgets().participants());
    store.onClose(attemptMemory::close);
    commitDelivery = new CommitDelivery(store, decisionLog, links, preparedGauge);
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
    maxRunningTransactions = context.settings().get(TransactionSettings.MAX_RUNNING_TRANSACTIONS);
    writeGroups = new WriteGroups(loop, links, maxRunningTransactions, context.meters());
    fullRefusal = createRefusal("shard " + store.shard() + " has reached max_running_transactions");
    diskRefusal =
        createRefusal("the disk of shard " + store.shard() + " is full or cannot keep up");
    timeoutRefusal = createRefusal("the timeout passed in the queue of shard " + store.shard());
    stageTimers = new StageTimers(context.meters());
    retryCounter = context.meters().counter("twofold.coordinator.retries");
    deadlockCounter = context.meters().counter("twofold.deadlock.wounds");
    inheritedCommitCounter = context.meters().counter("twofold.coordinator.inherited.commits");
    presumedAbortCounter = context.meters().counter("twofold.coordinator.presumed.aborts");
  }

  /** Takes over a shard. It answers no inquiry before it knows every unfinished commit (R3). */
  public static void start(
      ReplicatedStore store,
      ClusterContext context,
      Retention.Policy retentionPolicy,
      Retention.Policy feedPolicy,
      Consumer<Coordinator> onReady) {
    Coordinator coordinator = new Coordinator(store, context, retentionPolicy, feedPolicy);
    Runnable recover =
        () ->
            coordinator.decisionLog.recover(
                commits -> {
                  coordinator.inheritedCommitCounter.increment(commits.size());
                  coordinator.commitDelivery.resumeCommits(commits);
                  coordinator.serve();
                  new DeadlockResolver(coordinator, context.router()).serve(store.shard());
                  onReady.accept(coordinator);
                });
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
    return minCatalogVersion.admits(work)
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
        handle(call);
      }
    }
    oneShots.forEach(this::handle);
    reportBacklog();
  }

  private void reportBacklog() {
    int backlogCount = isClosed ? 0 : credits.getBacklogCount() + lookupCount;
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

  void handle(Call call) {
    byte[] key = call.key;
    if (key == null) {
      handleUndecided(call, reads.findOriginal(call.getRequest()));
    } else if (seenIds.add(CoordinatorKeys.decodeTimeMs(key), call.keyHash)
        && !decisionLog.isExpired(key)) {
      handleUndecided(call, null);
    } else if (!call.getRequest().startsTransaction()) {
      decisionLog.findOutcome(key, outcome -> handleWithOutcome(call, key, outcome));
    } else {
      lookupCount++;
      decisionLog.findOutcome(
          key,
          outcome -> {
            handleWithOutcome(call, key, outcome);
            lookupCount--;
            reportBacklog();
          });
    }
  }

  private void handleWithOutcome(Call call, byte[] key, @Nullable Outcome outcome) {
    boolean hasOutcome =
        outcome != null || call.getRequest() instanceof CoordinatorRequest.ImportOutcome;
    if (hasOutcome ? !decisionLog.isRetained(key) : decisionLog.isExpired(key)) {
      replyExpired(key, call::reply);
    } else if (outcome != null && outcome.losesResultsTo(call.getRequest())) {
      decisionLog.logOutcome(
          key, outcome.withoutValues(), () -> call.reply(CoordinatorReply.COMMITTED));
    } else if (outcome != null && !outcome.isReplacedBy(call.getRequest())) {
      repeatOutcome(call, createReply(outcome, call.getRequest()));
    } else {
      handleUndecided(call, table.findByKey(key, call.keyHash));
    }
  }

  /** A resend of a few bytes gets up to 64 KiB of stored results, so those are reserved. */
  private void repeatOutcome(Call call, CoordinatorReply reply) {
    long byteCount = reply.countResultBytes();
    if (byteCount <= MAX_UNRESERVED_RESULT_BYTES) {
      decisionLog.whenReportable(() -> call.reply(reply));
    } else if (resultMemory.tryReserve(byteCount, ByteBudget.Priority.LOW)) {
      decisionLog.whenReportable(
          () -> {
            call.reply(reply);
            // A forwarded reply still waits in the queue of a loop.
            loop.schedule(4L * TICK_MS, () -> resultMemory.release(byteCount));
          });
    } else {
      call.replyWithError(
          Status.UNKNOWN,
          ErrorCode.OVERLOADED,
          "unsent results fill buffer_budget on the coordinator node");
    }
  }

  /**
   * The gateway's catalog determines the request's fingerprint and the column names in the results,
   * so it must pass the fence. That of the deciding call has passed it already.
   */
  private CoordinatorReply createReply(Outcome outcome, CoordinatorRequest request) {
    if (!minCatalogVersion.admits(request.work()) && !outcome.isDecidedByCall(request)) {
      return request.attempt() == null ? STALE_CATALOG_IN_DOUBT : STALE_CATALOG;
    }
    // An attempt that has ended here may have the same name as that of an imported outcome.
    AttemptId attempt = request.attempt();
    if (outcome.origin() != null && attempt != null && table.hasRefusal(attempt)) {
      return CoordinatorReply.ofError(Status.RETRY, table.getRefusal(attempt));
    }
    CoordinatorReply reply = outcome.replyTo(request);
    // The digests of steps come from the strong hash alone.
    boolean isUncomparable =
        reply.status() == Status.ID_CONFLICT
            && request instanceof CoordinatorRequest.Step
            && !request.work().isEmpty()
            && !Fingerprints.hasStrongHash(request.work().fingerprint())
            && Feature.STRONG_FINGERPRINTS.isEnabledAt(loop.getClusterVersion());
    return isUncomparable
        ? CoordinatorReply.ofError(
            Status.UNKNOWN,
            ErrorCode.UNAVAILABLE,
            "the request's node has not learned of the cluster version yet")
        : reply;
  }

  void replyExpired(byte[] key, Consumer<CoordinatorReply> responder) {
    String message =
        "the time in id " + CoordinatorKeys.decodeId(key) + " " + decisionLog.describeExpiry(key);
    decisionLog.whenReportable(
        () ->
            responder.accept(CoordinatorReply.ofError(Status.EXPIRED, ErrorCode.EXPIRED, message)));
  }

  private void serve() {
    loop.register(
        Endpoint.COORDINATOR.getAddress(store.shard()),
        new MessageHandler() {
          @Override
          public void onMessage(int senderNodeId, ByteReader reader) {
            onResponse(senderNodeId, decoder.decode(reader));
          }

          @Override
          public void preload(MessageGroup messages) {
            preloader.preloadResponses(messages);
          }
        });
    inspector.serve(store.shard());
    seenIds.scheduleScan(store);
    loop.scheduleRepeating(TICK_MS, this::onTick);
    store.onClose(
        () -> {
          isClosed = true;
          reportBacklog();
          unansweredCalls.replyToList(NOT_LEADER);
        });
  }

  /** Handles a call whose id, if it has one, has no outcome and belongs to {@code running}. */
  private void handleUndecided(Call call, @Nullable Transaction running) {
    // A step may be a copy of one that has started, which only its transaction can tell.
    if (!(call.getRequest() instanceof CoordinatorRequest.Step)
        && !admits(call.getRequest().work())) {
      call.reply(STALE_CATALOG);
      return;
    }
    switch (call.getRequest()) {
      case CoordinatorRequest.RequireCatalogVersion(long version) ->
          minCatalogVersion.raise(version, () -> call.reply(CoordinatorReply.COMMITTED));
      case CoordinatorRequest.OneShot _, CoordinatorRequest.Begin _ ->
          startTransaction(call, running);
      case CoordinatorRequest.Step step -> continueTransaction(call, step);
      case CoordinatorRequest.Resolve _ -> resolve(call, running);
      case CoordinatorRequest.GetOutcome _, CoordinatorRequest.ForgetResults _ ->
          replyUndecided(call, running);
      case CoordinatorRequest.ImportOutcome imported ->
          importOutcome(call, imported.outcome(), running);
      case CoordinatorRequest.ImportWatermark(long watermarkMs) ->
          decisionLog.logImportedWatermark(
              watermarkMs, () -> call.reply(CoordinatorReply.COMMITTED));
      case CoordinatorRequest.ImportExpiredTimes imported ->
          decisionLog.logExpiredTimes(
              imported.times(), () -> call.reply(CoordinatorReply.COMMITTED));
      case CoordinatorRequest.CheckId check -> checkId(call, check, running);
      case CoordinatorRequest.Feed request ->
          feed.handleCall(
              request.call(),
              answer ->
                  call.reply(
                      CoordinatorReply.ofResults(
                          Status.COMMITTED, List.of(new ShardResult(0, answer.toBytes())))));
    }
  }

  private void replyUndecided(Call call, @Nullable Transaction running) {
    store.confirmLeadership(
        () -> call.reply(CoordinatorReply.ofUndecided(call.getRequest().id(), running != null)));
  }

  private void importOutcome(Call call, Outcome outcome, @Nullable Transaction running) {
    if (running != null) {
      running.refuse(
          new TransactionError(ErrorCode.LOCK_LOST, "an outcome was imported for this id"));
    }
    decisionLog.logOutcome(
        requireNonNull(call.key), outcome, () -> call.reply(outcome.replyTo(call.getRequest())));
  }

  private void checkId(
      Call call, CoordinatorRequest.CheckId check, @Nullable Transaction idHolder) {
    Transaction running = idHolder;
    Attempt attempt = check.attempt() == null ? null : table.findAttempt(check.attempt());
    if (attempt != null
        && attempt.transaction instanceof InteractiveTransaction owner
        && Objects.equals(check.id(), owner.id)) {
      if (!owner.isUsableBy(check.ownerId())) {
        call.reply(FOREIGN_HANDLE);
        return;
      }
      owner.renewLease();
      if (owner.id == null) {
        running = owner;
      }
    }
    if (running != null && running.isCommitting()) {
      running.defer(call);
    } else if (running instanceof InteractiveTransaction transaction
        && transaction.hasStartedStep(check)) {
      // The step's reply cannot be repeated, and INVALID would let the client commit it
      // unknowingly.
      TransactionError error =
          new TransactionError(
              ErrorCode.LOCK_LOST,
              "step "
                  + check.stepNumber()
                  + " has run, and its resend does not fit the current schemas");
      running.refuse(error);
      call.reply(CoordinatorReply.ofError(Status.RETRY, error));
    } else {
      replyUndecided(call, running);
    }
  }

  private void startTransaction(Call call, @Nullable Transaction running) {

    if (running != null) {
      if (running.isCommitting()) {
        running.defer(call);
        return;
      }
      running.refuse(
          new TransactionError(
              ErrorCode.LOCK_LOST, "a later request with the same id superseded this attempt"));
    }
    CoordinatorReply refusal = findRefusal(call);
    if (refusal != null) {
      call.reply(refusal);
    } else if (call.getRequest() instanceof CoordinatorRequest.Begin begin) {
      new InteractiveTransaction(this, call, begin).answerBegin(call);
    } else {
      writeGroups.start(new OneShotTransaction(this, call));
    }
  }

  /** Returns why a call may not start a transaction, or null if it may. */
  private @Nullable CoordinatorReply findRefusal(Call call) {
    boolean isPreemptible = call.getRequest().isPreemptible();
    int limit = isPreemptible ? maxRunningTransactions / 2 : maxRunningTransactions;
    int freeCount = limit - table.size();
    if (freeCount <= 0) {
      return fullRefusal;
    }
    if (call.key != null && store.isCongested()) {
      return diskRefusal;
    }
    if (loop.nowMs() >= call.deadlineMs) {
      return timeoutRefusal;
    }
    ShardId lagging = credits.findShardOverShare(call.getRequest().work(), table.size(), freeCount);
    return lagging == null
        ? null
        : createRefusal("shard " + lagging + " has used its share of max_running_transactions");
  }

  private static CoordinatorReply createRefusal(String message) {
    return CoordinatorReply.ofError(Status.RETRY, ErrorCode.OVERLOADED, message);
  }

  private void continueTransaction(Call call, CoordinatorRequest.Step step) {
    AttemptId attempt = step.attempt();
    Attempt running = table.findAttempt(attempt);
    if (attempt.coordinatorShard() != shardIndex) {
      // The split that moved the id to this shard has ended the attempt (R63).
      call.reply(
          isChild && attempt.coordinatorShard() < shardIndex
              ? CoordinatorReply.ofError(Status.RETRY, table.getRefusal(attempt))
              : INVALID_HANDLE);
    } else if (running != null
        && running.transaction instanceof InteractiveTransaction transaction) {
      if (Objects.equals(call.getRequest().id(), transaction.id)) {
        transaction.onCall(call);
      } else {
        call.reply(INVALID_HANDLE);
      }
    } else if (running != null
        && running.transaction instanceof OneShotTransaction read
        && read.id == null
        && step.id() == null
        && step.action() == CoordinatorRequest.Action.ROLLBACK) {
      // A one-shot read has no owner, so only an administrator may end it.
      if (step.ownerId() == OwnerIds.NONE) {
        read.rollBack(call);
      } else {
        call.reply(FOREIGN_HANDLE);
      }
    } else if (attempt.term() > store.term()) {
      // The handle is a successor's, or else from the cluster before a restore or an import.
      confirmTerm(
          () -> call.reply(CoordinatorReply.ofError(Status.RETRY, table.getRefusal(attempt))));
    } else {
      call.reply(CoordinatorReply.ofError(Status.RETRY, table.getRefusal(attempt)));
    }
  }

  private void resolve(Call call, @Nullable Transaction running) {
    byte[] key = requireNonNull(call.key);
    TransactionError error =
        new TransactionError(
            ErrorCode.RESOLVED,
            "id " + call.getRequest().id() + " was resolved before it committed");
    Runnable reply = () -> call.reply(CoordinatorReply.ofError(Status.ABORTED, error));
    if (running == null) {
      decisionLog.logOutcome(key, Outcome.ofAbort(null, new byte[0], error, List.of()), reply);
    } else {
      running.abort(error);
      decisionLog.whenReportable(reply);
    }
  }

  private void onResponse(int senderNodeId, ParticipantResponse response) {
    response.recordDependencies(store.getDependencies());
    if (response instanceof ParticipantResponse.Committed committed) {
      commitDelivery.onAcknowledged(committed);
      return;
    }
    if (response instanceof ParticipantResponse.Credit credit) {
      credits.recordProbeAnswer(credit);
      return;
    }
    Attempt attempt = table.findAttempt(response);
    if (attempt != null) {
      attempt.onResponse(response);
      credits.resumeWaiters(response.participant().code());
      reportBacklog();
    } else if (response instanceof ParticipantResponse.Inquire inquiry && inquiry.term() <= term) {
      CreditWindow window = credits.getWindow(inquiry.participant().code());
      if (inquiry.term() == term && window.hasLongQueue(loop.nowMs())) {
        // This term has sent the decision, and the inquirer asks again if that was lost.
        return;
      }
      Message decision = commitDelivery.findCommit(inquiry.attempt(), inquiry.participant());
      if (decision == null) {
        if (mayHaveLostCommit(inquiry)) {
          return;
        }
        // R3: an attempt that has ended without a commit record is aborted.
        presumedAbortCounter.increment();
        decision = new ParticipantRequest.Abort(inquiry.attempt(), term);
      } else if (!window.hasCredit(false)) {
        // The commit is probably queued, and CommitDelivery resends it if not.
        return;
      }
      loop.send(senderNodeId, Endpoint.PARTICIPANT.getAddress(inquiry.participant()), decision);
    }
  }

  /**
   * Returns whether this shard may have resumed without a commit record that another voter of the
   * attempt has applied.
   */
  private boolean mayHaveLostCommit(ParticipantResponse.Inquire inquiry) {
    return inquiry.term() < store.findResumedTerm()
        && !store.isComparedWithAllShards()
        && !inquiry.otherVoters().stream().map(ShardId::code).allMatch(store::isComparedWithShard);
  }

  private void onTick() {
    links.onTick();
    credits.onTick();
    table.sweep();
    links.refillResendBudget();
    commitDelivery.onTick(credits);
    reportBacklog();
  }
}
