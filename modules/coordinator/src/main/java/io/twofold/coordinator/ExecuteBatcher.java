package io.twofold.coordinator;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import io.twofold.transaction.ExecuteBatch;
import io.twofold.transaction.ParticipantRequest.Mode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the first requests that one loop iteration has for a participant in an {@link
 * ExecuteBatch}. The caller describes a transaction with {@link #beginMember}, and then adds its
 * parts.
 */
final class ExecuteBatcher {
  /** A larger request is sent alone, so that no other waits behind it in a message. */
  private static final InternalLimit MAX_MEMBER_BYTES =
      new InternalLimit("cohort_member_bytes", 4 << 10, 128);

  private static final InternalLimit MAX_BATCH_BYTES =
      new InternalLimit("execute_batch_bytes", 16 << 10, 64);
  private static final int MAX_MEMBER_COUNT = 256;
  private static final int MAX_IDLE_BYTES = 16 << 10;

  private static final class Batch implements Message {
    final int shardCode;
    final ByteWriter bytes = new ByteWriter();
    int memberCount;
    long lastSequence;
    long catalogVersion;
    long sendTimeMs;

    Batch(int shardCode) {
      this.shardCode = shardCode;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeRaw(bytes);
    }
  }

  private final EventLoop loop;
  private final int coordinatorShard;
  private final long term;
  private final ObjIntConsumer<Message> sender;
  private final int maxMemberBytes;
  private final int maxBatchBytes;
  private final Runnable flusher = this::flushAll;
  private final List<Batch> usedBatches = new ArrayList<>();
  private @Nullable Batch[] batchesByShardCode = new Batch[0];

  /** The arguments of {@link #beginMember}. */
  private long sequence;

  private long catalogVersion;
  private long wallClockMs;
  private long ageMs;
  private int stepAgeMs;
  private boolean isGroup;

  /** {@code sender} takes a message and its participant's shard code. */
  ExecuteBatcher(EventLoop loop, int coordinatorShard, long term, ObjIntConsumer<Message> sender) {
    this.loop = loop;
    this.coordinatorShard = coordinatorShard;
    this.term = term;
    this.sender = sender;
    this.maxMemberBytes = loop.getLimit(MAX_MEMBER_BYTES);
    this.maxBatchBytes = loop.getLimit(MAX_BATCH_BYTES);
  }

  /** Returns whether commands of {@code byteCount} bytes may join a batch. */
  boolean accepts(int byteCount) {
    return byteCount <= maxMemberBytes && Feature.COHORTS.isEnabledAt(loop.getClusterVersion());
  }

  /**
   * Describes the attempt of the following {@link #addPart} calls.
   *
   * @param wallClockMs the present Unix time, which changes only with the loop's clock
   * @param startTimeMs the Unix time of the transaction's start
   * @param stepAgeMs the time since the step was sent to its first participants
   */
  void beginMember(
      long sequence,
      long catalogVersion,
      long wallClockMs,
      long startTimeMs,
      int stepAgeMs,
      boolean isGroup) {
    this.sequence = sequence;
    this.catalogVersion = catalogVersion;
    this.wallClockMs = wallClockMs;
    this.ageMs = wallClockMs - startTimeMs;
    this.stepAgeMs = stepAgeMs;
    this.isGroup = isGroup;
  }

  void addPart(
      int shardCode, Mode mode, boolean isWaitReported, int timeoutMs, ByteSlice commands) {
    Batch batch = openBatch(shardCode);
    ByteWriter writer = batch.bytes;
    ExecuteBatch.encodeMember(
        sequence - batch.lastSequence,
        mode,
        isWaitReported,
        isGroup,
        timeoutMs,
        ageMs,
        stepAgeMs,
        writer);

    writer.writeBytes(commands);
    batch.lastSequence = sequence;
    if (++batch.memberCount == MAX_MEMBER_COUNT || writer.size() >= maxBatchBytes) {
      flushBatch(batch);
    }
  }

  /** Sends a participant's open batch, which a later request must not overtake (R202). */
  void flushShard(int shardCode) {
    Batch batch = shardCode < batchesByShardCode.length ? batchesByShardCode[shardCode] : null;
    if (batch != null) {
      flushBatch(batch);
    }
  }

  private Batch openBatch(int shardCode) {
    if (shardCode >= batchesByShardCode.length) {
      batchesByShardCode = Arrays.copyOf(batchesByShardCode, shardCode + 1);
    }
    Batch batch = batchesByShardCode[shardCode];
    if (batch == null) {
      batch = new Batch(shardCode);
      batchesByShardCode[shardCode] = batch;
    }
    long nowMs = loop.nowMs();
    if (batch.catalogVersion != catalogVersion || batch.sendTimeMs != nowMs) {
      flushBatch(batch);
    }
    if (batch.memberCount == 0) {
      batch.catalogVersion = catalogVersion;
      batch.sendTimeMs = nowMs;
      batch.lastSequence = 0;
      ExecuteBatch.encodeHeader(
          coordinatorShard, term, catalogVersion, nowMs, wallClockMs, batch.bytes);
      if (usedBatches.isEmpty()) {
        loop.runAtIterationEnd(flusher);
      }
      usedBatches.add(batch);
    }
    return batch;
  }

  private void flushAll() {
    for (Batch batch : usedBatches) {
      flushBatch(batch);
    }
    usedBatches.clear();
  }

  private void flushBatch(Batch batch) {
    if (batch.memberCount > 0) {
      sender.accept(batch, batch.shardCode);
      batch.memberCount = 0;
      batch.bytes.clear(MAX_IDLE_BYTES);
    }
  }
}
