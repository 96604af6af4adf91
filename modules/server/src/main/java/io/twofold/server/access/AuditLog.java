package io.twofold.server.access;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one JSON object for each administrative call, each result of one, and each refusal.
 * Refusals have their own logger, so that a flood of them cannot displace a call. Thread-safe.
 */
public final class AuditLog {
  public static final String CALL_LOGGER_NAME = "twofold.audit.calls";
  public static final String REFUSAL_LOGGER_NAME = "twofold.audit.refusals";

  private static final Logger CALLS = LoggerFactory.getLogger(CALL_LOGGER_NAME);
  private static final Logger REFUSALS = LoggerFactory.getLogger(REFUSAL_LOGGER_NAME);
  private static final int MAX_TEXT_CHARS = 2_000;
  private static final int MAX_REFUSALS_PER_SECOND = 20;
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
  private final Map<Repetition, Instant> lastTimesByRepetition = new HashMap<>();
  private final Map<@Nullable String, RefusalCounter> countersByTokenName = new HashMap<>();
  private long callCount;

  public AuditLog(Supplier<Instant> clock) {
    this.clock = clock;
  }

  /** Records a call before it runs, and returns its number. */
  synchronized long recordCall(Origin origin, String callName, String details) {
    CALLS.info(
        "{}",
        createEntry(origin, "call")
            .put("number", ++callCount)
            .put("call", callName)
            .put("details", truncateText(details)));
    return callCount;
  }

  void recordResult(Origin origin, long callNumber, @Nullable TransactionError error) {
    ObjectNode entry = createEntry(origin, error == null ? "success" : "failure");
    entry.put("number", callNumber);
    CALLS.info("{}", error == null ? entry : addError(entry, error));
  }

  /** Runs {@code call} between {@link #recordCall} and {@link #recordResult}. */
  <T> CompletableFuture<T> runCall(
      Origin origin, String callName, String details, Supplier<CompletableFuture<T>> call) {
    long number = recordCall(origin, callName, details);
    return CompletableFuture.completedFuture(null)
        .thenCompose(_ -> call.get())
        .whenComplete(
            (_, failure) ->
                recordResult(
                    origin,
                    number,
                    failure == null ? null : Session.toTwofoldException(failure).getError()));
  }

  /** Records one of the many calls of a long command, at most once a minute for each token. */
  synchronized void recordRepeatedCall(Origin origin, String callName) {
    Instant now = clock.get();
    Repetition repetition = new Repetition(origin.tokenName(), callName);
    Instant lastTime = lastTimesByRepetition.get(repetition);
    if (lastTime == null
        || Duration.between(lastTime, now).abs().compareTo(REPETITION_INTERVAL) >= 0) {
      lastTimesByRepetition.put(repetition, now);
      recordCall(origin, callName, "");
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
      REFUSALS.info("{}", entry.put("omitted_count", counter.omittedCount));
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
