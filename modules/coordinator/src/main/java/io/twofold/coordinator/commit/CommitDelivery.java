package io.twofold.coordinator.commit;

import io.twofold.coordinator.ParticipantLinks;
import io.twofold.coordinator.ResendTimer;
import io.twofold.coordinator.admission.CreditGate;
import io.twofold.coordinator.commit.CommitBatch.PendingCommit;
import io.twofold.coordinator.commit.CommitLog.StoredRecord;
import io.twofold.model.Inspection;
import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.PreparedAttemptGauge;
import io.twofold.transaction.inspection.InspectionOrder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Phase two: resends each durable commit until all of its participants acknowledge it (R4).
 *
 * <p>The commits of a Raft entry are encoded as they are decided, while their votes are in the
 * processor's cache, and are sent once it is durable. Their records are removed together. Resends
 * to different participants are independent, so one that is unreachable delays no other.
 */
public final class CommitDelivery {
  private static final double DELAY_SAMPLE_WEIGHT = 0.125;

  private final ReplicatedStore store;
  private final CommitLog commitLog;
  private final ParticipantLinks links;
  private final PreparedAttemptGauge preparedGauge;
  private final CommitBatchEncoder encoder;
  private final List<CommitStream> streams = new ArrayList<>();
  private @Nullable CommitStream[] streamsByShardCode = new CommitStream[0];
  private final ArrayDeque<CommitBatch> unsentBatches = new ArrayDeque<>();

  /** Oldest first. */
  private final ArrayDeque<CommitBatch> sentBatches = new ArrayDeque<>();

  private double decisionDelayMs;

  public CommitDelivery(
      ReplicatedStore store, ParticipantLinks links, PreparedAttemptGauge preparedGauge) {
    this.store = store;
    this.commitLog = new CommitLog(store);
    this.links = links;
    this.preparedGauge = preparedGauge;
    this.encoder = new CommitBatchEncoder(this::getStream, store);
  }

  /**
   * Logs the votes of a commit, in the same loop callback as its outcome. The caller has the
   * store's batch proposed.
   */
  public void addCommit(CommitRecord commit) {
    commitLog.addCommit(commit);
    encoder.addCommit(commit);
    if (encoder.getCommitCount() == 1) {
      store.writeAtBatchEnd(() -> unsentBatches.add(encoder.closeBatch(commitLog.closeWave())));
      long startMs = links.nowMs();
      store.whenDurableDeferred(
          () -> {
            decisionDelayMs +=
                DELAY_SAMPLE_WEIGHT * ((double) (links.nowMs() - startMs) - decisionDelayMs);
            sendBatch(unsentBatches.remove());
          });
    }
  }

  /** Returns the moving average of the time from a commit decision to its durability. */
  public long getDecisionDelayMs() {
    return (long) decisionDelayMs;
  }

  /** Sends the commits that earlier leaders did not finish, and passes their number on. */
  public void resumeCommits(IntConsumer onResumed) {
    commitLog.recover(
        records -> {
          resumeRecords(records);
          onResumed.accept(records.stream().mapToInt(record -> record.commits().size()).sum());
        });
  }

  /** A batch has whole records of one term, since it deletes them together. */
  private void resumeRecords(List<StoredRecord> records) {
    LongArrayList handles = new LongArrayList();
    for (int index = 0; index < records.size(); index++) {
      StoredRecord record = records.get(index);
      record.commits().forEach(encoder::addCommit);
      handles.add(record.handle());
      if (index == records.size() - 1
          || records.get(index + 1).getTerm() != record.getTerm()
          || encoder.getCommitCount() >= Commit.MAX_COUNT) {
        sendBatch(encoder.closeBatch(handles.toLongArray()));
        handles.clear();
      }
    }
  }

  public void onAcknowledged(ParticipantResponse.Committed acknowledgement) {
    getStream(acknowledgement.participant().code())
        .acknowledge(acknowledgement.deliveryNumber(), acknowledgement.count());
    while (!sentBatches.isEmpty() && sentBatches.getFirst().isAcknowledged()) {
      forgetBatch(sentBatches.remove());
    }
  }

  /** Returns the durable commit that a participant has not acknowledged, or null. */
  public @Nullable Message findCommit(AttemptId attempt, ShardId participant) {
    CommitStream stream = getStream(participant.code());
    return sentBatches.stream()
        .filter(batch -> batch.containsSequence(attempt.sequence()))
        .flatMap(batch -> batch.listPendingCommits(stream, attempt::isSameAttempt))
        .map(PendingCommit::message)
        .findFirst()
        .orElse(null);
  }

  public void onTick(CreditGate credits) {
    long nowMs = links.nowMs();
    Map<CommitStream, List<CommitBatch>> overdueBatches = new HashMap<>();
    for (int rest = sentBatches.size(); rest > 0; rest--) {
      CommitBatch batch = sentBatches.remove();
      if (batch.isAcknowledged()) {
        forgetBatch(batch);
        continue;
      }
      sentBatches.add(batch);
      if (nowMs - batch.getSentAtMs() >= ResendTimer.MIN_AGE_MS) {
        batch
            .listAwaitedStreams()
            .distinct()
            .forEach(
                stream ->
                    overdueBatches.computeIfAbsent(stream, _ -> new ArrayList<>()).add(batch));
      }
    }
    // In rotation, so that an unreachable participant cannot take the whole resend budget.
    Collections.rotate(streams, 1);
    for (CommitStream stream : streams) {
      List<CommitBatch> batches = overdueBatches.get(stream);
      if (batches != null) {
        long firstSentAtMs = batches.getFirst().getSentAtMs();
        stream.resendIfDue(
            batches.stream().flatMap(batch -> batch.listPendingCommits(stream, _ -> true)),
            firstSentAtMs,
            credits.getWindow(stream.shardCode).delaysCommit(firstSentAtMs, nowMs),
            links);
      }
    }
  }

  /** Describes the oldest deliveries, oldest first. */
  public Stream<Inspection.OpenTransaction> describeDeliveries() {
    record SentCommit(AttemptId attempt, long sentAtMs) {}
    Map<SentCommit, List<String>> awaitedShards = new LinkedHashMap<>();
    for (CommitStream stream : streams) {
      String shardName = ShardId.fromCode(stream.shardCode).toString();
      sentBatches.stream()
          .flatMap(batch -> batch.listPendingCommits(stream, _ -> true))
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
                    entry.getValue(),
                    0,
                    0,
                    null));
  }

  private void sendBatch(CommitBatch batch) {
    preparedGauge.add(batch.getCommitCount());
    sentBatches.add(batch);
    batch.send(links, store.term(), store.getDependencies().getIndex(store.shard().code()));
  }

  private void forgetBatch(CommitBatch batch) {
    preparedGauge.add(-batch.getCommitCount());
    commitLog.removeRecords(batch.recordHandles);
  }

  private CommitStream getStream(int shardCode) {
    if (shardCode >= streamsByShardCode.length) {
      streamsByShardCode = Arrays.copyOf(streamsByShardCode, shardCode + 1);
    }
    CommitStream stream = streamsByShardCode[shardCode];
    if (stream == null) {
      stream = new CommitStream(shardCode, store.term());
      streamsByShardCode[shardCode] = stream;
      streams.add(stream);
    }
    return stream;
  }
}
