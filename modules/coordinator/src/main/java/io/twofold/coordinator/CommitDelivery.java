package io.twofold.coordinator;

import static io.twofold.coordinator.DeliveryRing.NO_TAG;

import io.twofold.model.Inspection;
import io.twofold.model.ShardId;
import io.twofold.replication.ShardRouter.Availability;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.AttemptRef;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.PreparedAttemptGauge;
import io.twofold.transaction.inspection.InspectionOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Phase two: resends each durable commit until all of its participants acknowledge it (R4).
 *
 * <p>The commits for one participant are numbered, and it acknowledges ranges of numbers. The
 * streams of different participants are independent, so one that is unreachable delays no other.
 */
final class CommitDelivery {
  /** Delivery numbers start with the term, so an acknowledgement to another leader matches none. */
  private static final int TERM_SHIFT = 44;

  /**
   * A slot for each commit that some participant has not acknowledged. Only the messages of that
   * commit name its slot, and it is reused once the last of them is removed.
   */
  private static final class Slots {
    private static final int RECORD_HANDLE = 0;
    private static final int START_TIME = 1;
    private static final int AWAITED_COUNT = 2;
    private static final int FIELD_COUNT = 3;

    private final IntArrayList freeSlots = new IntArrayList();
    private long[] fields = new long[16 * FIELD_COUNT];
    private int end;

    int add(long recordHandle, long startTimeMs, int awaitedCount) {
      if (freeSlots.isEmpty()) {
        fields = end < fields.length ? fields : Arrays.copyOf(fields, 2 * end);
        freeSlots.push(end);
        end += FIELD_COUNT;
      }
      int slot = freeSlots.popInt();
      fields[slot + RECORD_HANDLE] = recordHandle;
      fields[slot + START_TIME] = startTimeMs;
      fields[slot + AWAITED_COUNT] = awaitedCount;
      return slot;
    }

    long getRecordHandle(int slot) {
      return fields[slot + RECORD_HANDLE];
    }

    long getStartTimeMs(int slot) {
      return fields[slot + START_TIME];
    }

    /** Counts an acknowledgement, and returns whether it was the last, which frees the slot. */
    boolean acknowledge(int slot) {
      boolean isLast = --fields[slot + AWAITED_COUNT] == 0;
      if (isLast) {
        freeSlots.push(slot);
      }
      return isLast;
    }
  }

  /** The commits that one participant has not acknowledged, each tagged with its slot. */
  private final class CommitStream {
    final int shardCode;
    final DeliveryRing commits = new DeliveryRing(term << TERM_SHIFT, minSlackBytes);

    /** The timer of the oldest commit, once that is old enough to need one. */
    private @Nullable ResendTimer resendTimer;

    /** The newest commit that {@link #resendTimer} covers. */
    private long lastTimedNumber;

    /**
     * The numbers of commits by attempt. Inquiries fill it, and a tick discards it once it is
     * mostly stale.
     */
    private @Nullable Map<AttemptId, Long> numbersByAttempt;

    private long firstUnindexedNumber;

    CommitStream(int shardCode) {
      this.shardCode = shardCode;
    }

    @Nullable Message findCommit(AttemptId attempt) {
      if (numbersByAttempt == null) {
        numbersByAttempt = new HashMap<>();
        firstUnindexedNumber = commits.getFirstNumber();
      }
      for (; firstUnindexedNumber != commits.getNextNumber(); firstUnindexedNumber++) {
        if (commits.getTag(firstUnindexedNumber) != NO_TAG) {
          numbersByAttempt.put(getAttempt(firstUnindexedNumber), firstUnindexedNumber);
        }
      }
      long number = numbersByAttempt.getOrDefault(attempt, commits.getNextNumber());
      return commits.getTag(number) == NO_TAG ? null : commits.getMessage(number);
    }

    AttemptId getAttempt(long number) {
      return ParticipantRequest.decode(commits.readMessage(number)).attempt();
    }

    long getStartTimeMs(long number) {
      return slots.getStartTimeMs(commits.getTag(number));
    }

    LongStream listNumbers() {
      return LongStream.iterate(
              commits.getFirstNumber(),
              number -> number != commits.getNextNumber(),
              number -> number + 1)
          .filter(number -> commits.getTag(number) != NO_TAG);
    }

    void onTick() {
      long firstNumber = commits.getFirstNumber();
      if (numbersByAttempt != null
          && (firstNumber - firstUnindexedNumber >= 0
              || numbersByAttempt.size() > 2 * commits.size())) {
        numbersByAttempt = null;
      }
      long latestStartTimeMs = links.nowMs() - ResendTimer.MIN_AGE_MS;
      if (commits.size() == 0 || getStartTimeMs(firstNumber) > latestStartTimeMs) {
        return;
      }
      if (resendTimer == null || firstNumber - lastTimedNumber > 0) {
        lastTimedNumber = firstNumber;
        resendTimer = new ResendTimer(getStartTimeMs(firstNumber), 0);
      }
      boolean hasNewLeader = links.hasLeaderChangedSince(shardCode, resendTimer.getSentAtMs());
      boolean isElecting = links.getAvailability(shardCode) == Availability.ELECTING;
      if (resendTimer.restartIfDue(links, hasNewLeader, isElecting)) {
        listNumbers()
            .takeWhile(
                number ->
                    getStartTimeMs(number) <= latestStartTimeMs
                        && (hasNewLeader || links.hasResendBudget()))
            .forEach(
                number -> {
                  links.resend(shardCode, commits.getMessage(number));
                  lastTimedNumber = number;
                });
      }
    }
  }

  private final long term;
  private final int minSlackBytes;
  private final DecisionLog decisionLog;
  private final ParticipantLinks links;
  private final PreparedAttemptGauge preparedGauge;
  private final Slots slots = new Slots();
  private final List<CommitStream> streams = new ArrayList<>();
  private final @Nullable CommitStream[] streamsByShardCode;
  private final ParticipantRequest.Commit message = new ParticipantRequest.Commit();
  private final ByteSlice voteToken = new ByteSlice();

  CommitDelivery(
      EventLoop loop,
      long term,
      DecisionLog decisionLog,
      ParticipantLinks links,
      PreparedAttemptGauge preparedGauge) {
    this.term = term;
    this.minSlackBytes = loop.getLimit(DeliveryRing.MIN_SLACK_BYTES);
    this.decisionLog = decisionLog;
    this.links = links;
    this.preparedGauge = preparedGauge;
    this.streamsByShardCode = new CommitStream[links.getShardCodeCount()];
  }

  /** Sends a durable commit that has votes, and later removes its record from the log. */
  void start(AttemptRef attempt, Enlistments participants, long stamp, long recordHandle) {
    int slot = slots.add(recordHandle, links.nowMs(), participants.getVoteCount());
    preparedGauge.add(1);
    for (int index = 0; index < participants.count(); index++) {
      if (participants.hasVoted(index)) {
        int shardCode = participants.getShardCode(index);
        DeliveryRing commits = getStream(shardCode).commits;
        long number = commits.getNextNumber();
        commits.add(
            slot,
            message.set(
                attempt,
                participants.getLockToken(index),
                participants.wrapVoteToken(index, voteToken),
                number,
                stamp));
        links.send(shardCode, commits.getMessage(number));
      }
    }
  }

  void onAcknowledged(ParticipantResponse.Committed acknowledgement) {
    DeliveryRing commits = getStream(acknowledgement.participant().code()).commits;
    for (int offset = 0; offset < acknowledgement.count(); offset++) {
      int slot = commits.remove(acknowledgement.deliveryNumber() + offset);
      if (slot != NO_TAG && slots.acknowledge(slot)) {
        preparedGauge.add(-1);
        decisionLog.forgetCommit(slots.getRecordHandle(slot));
      }
    }
  }

  /** Returns the commit that a participant has not acknowledged, to be sent at once. */
  @Nullable Message findCommit(AttemptId attempt, ShardId participant) {
    return getStream(participant.code()).findCommit(attempt);
  }

  void onTick() {
    // In rotation, so that an unreachable participant cannot take the whole resend budget.
    Collections.rotate(streams, 1);
    streams.forEach(CommitStream::onTick);
  }

  /** Describes the oldest deliveries, oldest first. */
  Stream<Inspection.OpenTransaction> describeDeliveries() {
    record Delivery(AttemptId attempt, long startTimeMs) {}
    Map<Delivery, List<String>> awaitedShards = new LinkedHashMap<>();
    for (CommitStream stream : streams) {
      String shardName = ShardId.fromCode(stream.shardCode).toString();
      stream
          .listNumbers()
          .limit(InspectionOrder.MAX_ENTRIES + 1)
          .mapToObj(
              number -> new Delivery(stream.getAttempt(number), stream.getStartTimeMs(number)))
          .forEach(
              delivery ->
                  awaitedShards.computeIfAbsent(delivery, _ -> new ArrayList<>()).add(shardName));
    }
    return awaitedShards.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> entry.getKey().startTimeMs))
        .map(
            entry ->
                new Inspection.OpenTransaction(
                    entry.getKey().attempt.toString(),
                    null,
                    Inspection.State.COMMITTING,
                    links.nowMs() - entry.getKey().startTimeMs,
                    entry.getValue()));
  }

  private CommitStream getStream(int shardCode) {
    CommitStream stream = streamsByShardCode[shardCode];
    if (stream == null) {
      stream = new CommitStream(shardCode);
      streamsByShardCode[shardCode] = stream;
      streams.add(stream);
    }
    return stream;
  }
}
