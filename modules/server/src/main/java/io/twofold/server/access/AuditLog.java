package io.twofold.server.access;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one JSON object for each administrative call, each result of one, and each refusal.
 * Refusals have their own logger and writer, so that a flood of them cannot displace a call. No
 * caller blocks on a file. Thread-safe.
 */
public final class AuditLog {
  public static final String CALL_LOGGER_NAME = "twofold.audit.calls";
  public static final String REFUSAL_LOGGER_NAME = "twofold.audit.refusals";

  private static final Logger CALLS = LoggerFactory.getLogger(CALL_LOGGER_NAME);
  private static final Logger REFUSALS = LoggerFactory.getLogger(REFUSAL_LOGGER_NAME);
  private static final int MAX_TEXT_CHARS = 2_000;
  private static final int MAX_REFUSALS_PER_SECOND = 20;
  private static final int MAX_QUEUED_ENTRY_COUNT = 4_096;
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REPETITION_INTERVAL = Duration.ofMinutes(1);

  /**
   * Who makes a call.
   *
   * @param tokenName null without a valid token
   */
  public record Origin(@Nullable String tokenName, String address) {}

  private record Repetition(@Nullable String tokenName, String callName) {}

  /** Each token has its own limit, so that a flood without a token hides no token's refusals. */
  private static final class RefusalCounter {
    long epochSecond;
    int loggedCount;
    long omittedCount;
  }

  private final Supplier<Instant> clock;
  private final Duration writeTimeout;
  private final Executor callWriter;
  private final Executor refusalWriter;
  private final Map<Repetition, Instant> lastTimesByRepetition = new HashMap<>();
  private final Map<@Nullable String, RefusalCounter> countersByTokenName = new HashMap<>();
  private long callCount;

  public AuditLog(Supplier<Instant> clock) {
    this(clock, WRITE_TIMEOUT, createWriter("audit-calls"), createWriter("audit-refusals"));
  }

  /** Each writer runs its tasks in order, and may discard them. */
  public AuditLog(
      Supplier<Instant> clock, Duration writeTimeout, Executor callWriter, Executor refusalWriter) {
    this.clock = clock;
    this.writeTimeout = writeTimeout;
    this.callWriter = callWriter;
    this.refusalWriter = refusalWriter;
  }

  /** Its thread ends when it is idle, so it needs no shutdown. */
  private static Executor createWriter(String threadName) {
    return new ThreadPoolExecutor(
        0,
        1,
        1,
        TimeUnit.MINUTES,
        new LinkedBlockingQueue<>(MAX_QUEUED_ENTRY_COUNT),
        Thread.ofPlatform().name(threadName).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  /**
   * Records a call, and completes with its number once it may run. Fails if the entry is not
   * written in time.
   */
  synchronized CompletableFuture<Long> recordCall(Origin origin, String callName, String details) {
    long number = ++callCount;
    return writeCallEntry(
            createEntry(origin, "call")
                .put("number", number)
                .put("call", callName)
                .put("details", truncateText(details)))
        .thenApply(
            isWritten -> {
              if (isWritten) {
                return number;
              }
              TwofoldException refusal =
                  TwofoldException.unavailable(
                      "this node could not write its audit log within %d ms, so the call did not run; use another node"
                          .formatted(writeTimeout.toMillis()));
              var _ = recordResult(origin, number, refusal.getError());
              throw refusal;
            });
  }

  CompletableFuture<?> recordResult(
      Origin origin, long callNumber, @Nullable TransactionError error) {
    ObjectNode entry = createEntry(origin, error == null ? "success" : "failure");
    entry.put("number", callNumber);
    return writeCallEntry(error == null ? entry : addError(entry, error));
  }

  /** Completes with whether {@code entry} was written within the timeout. */
  private CompletableFuture<Boolean> writeCallEntry(ObjectNode entry) {
    return CompletableFuture.supplyAsync(
            () -> {
              CALLS.info("{}", entry);
              return true;
            },
            callWriter)
        // A timeout must not cancel the write.
        .copy()
        .completeOnTimeout(false, writeTimeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Runs {@code call} between {@link #recordCall} and {@link #recordResult}. */
  <T> CompletableFuture<T> runCall(
      Origin origin, String callName, String details, Supplier<CompletableFuture<T>> call) {
    return recordCall(origin, callName, details)
        .thenCompose(
            number -> {
              CompletableFuture<T> result = CompletableFuture.allOf().thenCompose(_ -> call.get());
              return result
                  .handle(
                      (_, failure) ->
                          failure == null
                              ? Optional.<TransactionError>empty()
                              : Optional.of(Session.toTwofoldException(failure).getError()))
                  .thenCompose(error -> recordResult(origin, number, error.orElse(null)))
                  .thenCompose(_ -> result);
            });
  }

  /** Records one of the many calls of a long command, at most once a minute for each token. */
  synchronized void recordRepeatedCall(Origin origin, String callName) {
    Instant now = clock.get();
    Repetition repetition = new Repetition(origin.tokenName(), callName);
    Instant lastTime = lastTimesByRepetition.get(repetition);
    if (lastTime == null
        || Duration.between(lastTime, now).abs().compareTo(REPETITION_INTERVAL) >= 0) {
      lastTimesByRepetition.put(repetition, now);
      var _ = recordCall(origin, callName, "");
    }
  }

  /** Records {@code refusal} unless its token is over the limit, and returns it. */
  public synchronized TwofoldException recordRefusal(Origin origin, TwofoldException refusal) {
    RefusalCounter counter =
        countersByTokenName.computeIfAbsent(origin.tokenName(), _ -> new RefusalCounter());
    long epochSecond = clock.get().getEpochSecond();
    if (counter.epochSecond != epochSecond) {
      counter.epochSecond = epochSecond;
      counter.loggedCount = 0;
    }
    if (counter.loggedCount == MAX_REFUSALS_PER_SECOND) {
      counter.omittedCount++;
    } else {
      ObjectNode entry = addError(createEntry(origin, "refusal"), refusal.getError());
      entry.put("omitted_count", counter.omittedCount);
      refusalWriter.execute(() -> REFUSALS.info("{}", entry));
      counter.loggedCount++;
      counter.omittedCount = 0;
    }
    return refusal;
  }

  private ObjectNode createEntry(Origin origin, String event) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("time", clock.get().toString())
        .put("event", event)
        .put("token", origin.tokenName())
        .put("address", origin.address());
  }

  private static ObjectNode addError(ObjectNode entry, TransactionError error) {
    return entry.put("code", error.code().name()).put("message", truncateText(error.message()));
  }

  private static String truncateText(String text) {
    return TransactionError.truncateMessage(text, MAX_TEXT_CHARS);
  }
}
