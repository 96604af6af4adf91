package io.twofold.checker.workload;

import static java.util.Objects.requireNonNull;

import io.twofold.checker.History;
import io.twofold.checker.OutcomeReport;
import io.twofold.checker.Violation;
import io.twofold.model.ErrorCode;
import io.twofold.model.Handle;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionService;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends the requests of all clients, and records the history. */
final class Session {
  private static final int CLIENT_TIMEOUT_SLACK_MS = 500;
  private static final int MAX_BACKOFF_MS = 200;

  private final TransactionService service;
  private final Scheduler scheduler;
  private final RandomGenerator random;

  private final String idPrefix;
  private final History history =
      new History(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  private final Map<String, Long> replyCounts = new TreeMap<>();
  private final Map<String, Long> firstCommitTimes = new HashMap<>();
  private final Map<String, Long> firstExpiryTimes = new HashMap<>();
  private final CompletableFuture<History> completion = new CompletableFuture<>();
  private int timeoutMs;
  private long time;
  private long idCount;
  private int pendingCount;
  private boolean stopping;
  private @Nullable Runnable idleTask;
  private final LongPredicate resultExpiryCheck;

  Session(
      TransactionService service,
      Scheduler scheduler,
      RandomGenerator random,
      int timeoutMs,
      LongPredicate resultExpiryCheck) {
    this.resultExpiryCheck = resultExpiryCheck;
    this.service = service;
    this.scheduler = scheduler;
    this.random = random;
    this.timeoutMs = timeoutMs;
    this.idPrefix = Integer.toHexString(random.nextInt()) + "-";
  }

  int timeoutMs() {
    return timeoutMs;
  }

  void setTimeoutMs(int newTimeoutMs) {
    timeoutMs = newTimeoutMs;
  }

  History history() {
    return history;
  }

  Map<String, Long> replyCounts() {
    return replyCounts;
  }

  /** Returns the future of the whole run, which fails if any task throws. */
  CompletableFuture<History> completion() {
    return completion;
  }

  boolean isStopping() {
    return stopping;
  }

  void stop() {
    stopping = true;
  }

  long advanceTime() {
    return ++time;
  }

  /** Returns the time at which any client first heard that {@code id} committed. */
  long getCommitTime(String id) {
    return requireNonNull(firstCommitTimes.get(id));
  }

  String createId() {
    return idPrefix + idCount++;
  }

  int drawInt(int bound) {
    return random.nextInt(bound);
  }

  boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Runs {@code task} once no request or timer is pending. */
  void runWhenIdle(Runnable task) {
    idleTask = task;
    schedule(0, () -> {});
  }

  void schedule(long delayMs, Runnable task) {
    pendingCount++;
    scheduler.schedule(delayMs, () -> runPending(task));
  }

  void backOff(Runnable task) {
    schedule(1 + random.nextInt(1 + random.nextInt(MAX_BACKOFF_MS)), task);
  }

  /** Sends a request once. {@code callback} gets UNKNOWN if no reply arrives in time. */
  void send(Request request, Consumer<Reply> callback) {
    Call call = new Call(request, callback);
    pendingCount++;
    scheduler.schedule(timeoutMs + CLIENT_TIMEOUT_SLACK_MS, call::completeWithTimeout);
    var _ =
        service
            .submit(request)
            .whenComplete(
                (reply, failure) -> {
                  if (failure == null) {
                    scheduler.schedule(0, () -> call.complete(reply));
                  } else {
                    completion.completeExceptionally(failure);
                  }
                });
  }

  /** Resends a request until its status is neither RETRY nor UNKNOWN. */
  void sendUntilAnswered(Request request, Consumer<Reply> callback) {
    send(
        request,
        reply -> {
          if (isRetryable(reply)) {
            backOff(() -> sendUntilAnswered(request, callback));
          } else {
            callback.accept(reply);
          }
        });
  }

  static boolean isRetryable(Reply reply) {
    return reply.status() == Status.RETRY || reply.status() == Status.UNKNOWN;
  }

  void reportReply(String problem, Object request, Reply reply) {
    history
        .replyViolations()
        .add(new Violation(Violation.Kind.REPLY, problem + ": " + request + " got " + reply));
  }

  private void runPending(Runnable task) {
    try {
      pendingCount--;
      if (!completion.isDone()) {
        task.run();
      }
      Runnable next = idleTask;
      if (pendingCount == 0 && next != null) {
        idleTask = null;
        next.run();
      }
    } catch (RuntimeException e) {
      completion.completeExceptionally(e);
    }
  }

  private static @Nullable String getId(Request request) {
    return switch (request) {
      case Request.OneShot oneShot -> oneShot.id();
      case Request.Begin begin -> begin.id();
      case Request.Execute execute -> Handle.parse(execute.handle()).id();
      case Request.Commit commit -> Handle.parse(commit.handle()).id();
      case Request.Abandon abandon -> Handle.parse(abandon.handle()).id();
      case Request.Rollback rollback -> Handle.parse(rollback.handle()).id();
      case Request.Resolve resolve -> resolve.id();
      case Request.GetOutcome query -> query.id();
      case Request.SnapshotRequest _, Request.FeedRequest _ -> null;
    };
  }

  private final class Call {
    static final Reply TIMEOUT =
        Reply.ofError(
            null, Status.UNKNOWN, new TransactionError(ErrorCode.UNAVAILABLE, "client timeout"));

    private final Request request;
    private final Consumer<Reply> callback;
    private final long sentAt = advanceTime();
    private boolean completed;
    private boolean isTimedOut;

    Call(Request request, Consumer<Reply> callback) {
      this.request = request;
      this.callback = callback;
    }

    void completeWithTimeout() {
      isTimedOut = true;
      complete(TIMEOUT);
    }

    void complete(Reply reply) {
      if (!completed) {
        completed = true;
        runPending(
            () -> {
              recordReply(reply);
              callback.accept(reply);
            });
      }
    }

    private void recordReply(Reply reply) {
      TransactionError error = reply.error();
      replyCounts.merge(reply.status() + (error == null ? "" : "." + error.code()), 1L, Long::sum);
      String id = getId(request);
      Status status = reply.status() == Status.ID_CONFLICT ? reply.outcome() : reply.status();
      if ((status == Status.INVALID && !IndexClient.isIndexAbsent(reply))
          || (status == Status.EXPIRED && !Workload.isTimedId(id))) {
        reportReply("the request is valid", request, reply);
      } else if (status == Status.EXPIRED) {
        firstExpiryTimes.putIfAbsent(requireNonNull(id), advanceTime());
        if (!mayResultsHaveExpired(Long.parseLong(id.substring(id.indexOf('@') + 1)))) {
          reportReply("the id is younger than outcome_retention", request, reply);
        }
      } else if (status == Status.UNKNOWN
          && !isTimedOut
          && id == null
          && request instanceof Request.OneShot) {
        reportReply("a read without an id has no outcome", request, reply);
      } else if (id != null
          && (status == Status.COMMITTED
              || status == Status.ABORTED
              || status == Status.UNDECIDED)) {
        if (firstExpiryTimes.getOrDefault(id, Long.MAX_VALUE) < sentAt) {
          reportReply("the id had expired before the request", request, reply);
        }
        long receivedAt = advanceTime();
        history.reports().add(new OutcomeReport(id, status, sentAt, receivedAt));
        if (status == Status.COMMITTED) {
          firstCommitTimes.putIfAbsent(id, receivedAt);
        }
      }
    }
  }

  boolean mayResultsHaveExpired(long firstSendMs) {
    return resultExpiryCheck.test(scheduler.wallClockMs() - firstSendMs);
  }

  long getWallClockMs() {
    return scheduler.wallClockMs();
  }
}
