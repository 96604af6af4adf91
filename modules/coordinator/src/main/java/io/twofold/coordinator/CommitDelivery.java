package io.twofold.coordinator;

import io.twofold.coordinator.CommitStream.Delivery;
import io.twofold.model.Inspection;
import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.AttemptRef;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.PreparedAttemptGauge;
import io.twofold.transaction.inspection.InspectionOrder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Phase two: resends each durable commit until all of its participants acknowledge it (R4).
 *
 * <p>A commit's messages are encoded at its decision, while the votes are in the processor's cache,
 * and are sent once it is durable. The streams of different participants are independent, so one
 * that is unreachable delays no other.
 */
final class CommitDelivery {
  /** The commits of one Raft entry. Their records are removed once all are acknowledged. */
  final class Batch {
    private final LongArrayList recordHandles = new LongArrayList(lastBatchSize * 3 / 2);
    private final ArrayList<Delivery> unsentDeliveries = new ArrayList<>(lastBatchSize);
    private int pendingDeliveryCount;
    long sentAtMs;

    void addDelivery(Delivery delivery) {
      unsentDeliveries.add(delivery);
      pendingDeliveryCount++;
    }

    void onDeliveryAcknowledged() {
      if (--pendingDeliveryCount == 0) {
        preparedGauge.add(-recordHandles.size());
        recordHandles.forEach(decisionLog::forgetCommit);
      }
    }

    private void close() {
      unsentDeliveries.forEach(Delivery::close);
      lastBatchSize = recordHandles.size();
      openBatch = null;
    }

    private void send() {
      sentAtMs = links.nowMs();
      preparedGauge.add(recordHandles.size());
      unsentDeliveries.forEach(Delivery::send);
      unsentDeliveries.clear();
    }
  }

  private final ReplicatedStore store;
  private final DecisionLog decisionLog;
  private final ParticipantLinks links;
  private final PreparedAttemptGauge preparedGauge;
  private final List<CommitStream> streams = new ArrayList<>();
  private final @Nullable CommitStream[] streamsByShardCode;
  private final ByteSlice voteToken = new ByteSlice();
  private @Nullable Batch openBatch;
  private int lastBatchSize;

  CommitDelivery(
      ReplicatedStore store,
      DecisionLog decisionLog,
      ParticipantLinks links,
      PreparedAttemptGauge preparedGauge) {
    this.store = store;
    this.decisionLog = decisionLog;
    this.links = links;
    this.preparedGauge = preparedGauge;
    this.streamsByShardCode = new CommitStream[links.getShardCodeCount()];
  }

  /** Logs the votes of a commit in the same loop callback as its outcome, and later sends them. */
  void logAndDeliver(Attempt attempt, long stamp) {
    boolean isFirst = openBatch == null;
    Batch batch = add(attempt, attempt.participants, stamp, decisionLog.logVotes(attempt, stamp));
    if (isFirst) {
      store.writeAtBatchEnd(batch::close);
      store.whenDurable(batch::send);
    }
  }

  /** Takes over an earlier leader's commit, which {@link #sendInheritedCommits} sends. */
  void addInheritedCommit(CommitRecord commit, long recordHandle) {
    add(commit.getAttempt(), commit.voters, commit.stamp, recordHandle);
  }

  void sendInheritedCommits() {
    Batch batch = openBatch;
    if (batch != null) {
      batch.close();
      batch.send();
    }
  }

  void onAcknowledged(ParticipantResponse.Committed acknowledgement) {
    getStream(acknowledgement.participant().code())
        .acknowledge(acknowledgement.deliveryNumber(), acknowledgement.count());
  }

  /** Returns the durable commit that a participant has not acknowledged, or null. */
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
    record SentCommit(AttemptId attempt, long sentAtMs) {}
    Map<SentCommit, List<String>> awaitedShards = new LinkedHashMap<>();
    for (CommitStream stream : streams) {
      String shardName = ShardId.fromCode(stream.shardCode).toString();
      stream
          .listPendingCommits()
          .limit(InspectionOrder.MAX_ENTRIES + 1)
          .map(commit -> new SentCommit(commit.message().attempt(), commit.sentAtMs()))
          .forEach(
              commit ->
                  awaitedShards.computeIfAbsent(commit, _ -> new ArrayList<>()).add(shardName));
    }
    return awaitedShards.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> entry.getKey().sentAtMs))
        .map(
            entry ->
                new Inspection.OpenTransaction(
                    entry.getKey().attempt.toString(),
                    null,
                    Inspection.State.COMMITTING,
                    links.nowMs() - entry.getKey().sentAtMs,
                    entry.getValue()));
  }

  private Batch add(AttemptRef attempt, Enlistments participants, long stamp, long recordHandle) {
    if (openBatch == null) {
      openBatch = new Batch();
    }
    Batch batch = openBatch;
    batch.recordHandles.add(recordHandle);
    for (int index = 0; index < participants.count(); index++) {
      if (participants.hasVoted(index)) {
        getStream(participants.getShardCode(index))
            .add(
                batch,
                attempt,
                participants.getLockToken(index),
                participants.wrapVoteToken(index, voteToken),
                stamp);
      }
    }
    return batch;
  }

  private CommitStream getStream(int shardCode) {
    CommitStream stream = streamsByShardCode[shardCode];
    if (stream == null) {
      int maxMessageBytes = store.loop().getLimit(CommitStream.MAX_MESSAGE_BYTES);
      stream = new CommitStream(shardCode, store.term(), links, maxMessageBytes);
      streamsByShardCode[shardCode] = stream;
      streams.add(stream);
    }
    return stream;
  }
}
