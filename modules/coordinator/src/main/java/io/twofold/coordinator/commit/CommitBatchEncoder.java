package io.twofold.coordinator.commit;

import io.twofold.coordinator.Enlistments;
import io.twofold.coordinator.commit.CommitBatch.Delivery;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.ParticipantRequest.Commit;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Sorts the votes of one term's commits into a message for each participant. */
final class CommitBatchEncoder {
  /** A message takes no further commit once it has this size. */
  private static final InternalLimit MAX_MESSAGE_BYTES =
      new InternalLimit("commit_message_bytes", 8 << 10, 64);

  private static final int MAX_IDLE_BYTES = 256 << 10;
  private static final int MAX_IDLE_MESSAGE_BYTES = 8 << 10;

  /** The message that takes a participant's next commit. */
  private static final class OpenMessage {
    final CommitStream stream;
    final ByteWriter writer = new ByteWriter();

    /** The shard codes of all voters of the message's commits. */
    final BitSet voterCodes = new BitSet();

    int count;

    OpenMessage(CommitStream stream) {
      this.stream = stream;
    }
  }

  private final IntFunction<CommitStream> streams;
  private final ReplicatedStore store;
  private final int maxMessageBytes;

  /** The closed messages of the open batch. */
  private final ByteWriter writer = new ByteWriter();

  private final LongArrayList sequences = new LongArrayList();
  private final List<OpenMessage> usedMessages = new ArrayList<>();
  private @Nullable OpenMessage[] messagesByShardCode = new OpenMessage[0];
  private List<Delivery> deliveries = new ArrayList<>();

  CommitBatchEncoder(IntFunction<CommitStream> streams, ReplicatedStore store) {
    this.streams = streams;
    this.store = store;
    this.maxMessageBytes = store.loop().getLimit(MAX_MESSAGE_BYTES);
  }

  int getCommitCount() {
    return sequences.size();
  }

  void addCommit(CommitRecord commit) {
    long sequence = commit.attempt.sequence();
    sequences.add(sequence);
    Enlistments voters = commit.voters;
    for (int index = commit.startIndex; index < commit.endIndex; index++) {
      if (voters.hasVoted(index)) {
        OpenMessage message = getMessage(voters.getShardCode(index));
        if (message.count++ == 0) {
          Commit.encodePrefix(commit.attempt, message.stream.getNextNumber(), message.writer);
          usedMessages.add(message);
        }
        Commit.encodeEntry(
            sequence,
            voters.getLockToken(index),
            voters.getVoteToken(index),
            commit.stamp,
            message.writer);
        markVoters(commit, message.voterCodes);
        if (message.count == Commit.MAX_COUNT || message.writer.size() >= maxMessageBytes) {
          closeMessage(message);
        }
      }
    }
  }

  /** Returns the commits that were added since the previous call. */
  CommitBatch closeBatch(long[] recordHandles) {
    for (OpenMessage message : usedMessages) {
      if (message.count > 0) {
        closeMessage(message);
      }
    }
    CommitBatch batch =
        new CommitBatch(recordHandles, sequences.toLongArray(), deliveries, writer.toByteArray());
    deliveries = new ArrayList<>(deliveries.size());
    writer.clear(MAX_IDLE_BYTES);
    sequences.clear();
    usedMessages.clear();
    return batch;
  }

  private static void markVoters(CommitRecord commit, BitSet voterCodes) {
    for (int index = commit.startIndex; index < commit.endIndex; index++) {
      if (commit.voters.hasVoted(index)) {
        voterCodes.set(commit.voters.getShardCode(index));
      }
    }
  }

  private void closeMessage(OpenMessage message) {
    CommitStream stream = message.stream;
    int offset = writer.size();
    int end = writer.writeRaw(message.writer).size();
    encodeOtherVoters(stream.shardCode, message.voterCodes);
    deliveries.add(
        new Delivery(
            stream,
            stream.getNextNumber(),
            message.count,
            offset,
            end - offset,
            writer.size() - end));
    stream.takeNumbers(message.count);
    message.count = 0;
    message.voterCodes.clear();
    message.writer.clear(MAX_IDLE_MESSAGE_BYTES);
  }

  private void encodeOtherVoters(int receiverCode, BitSet voterCodes) {
    if (Feature.VOTER_POSITIONS.isEnabledAt(store.loop().getClusterVersion())) {
      for (int code = voterCodes.nextSetBit(0); code >= 0; code = voterCodes.nextSetBit(code + 1)) {
        if (code != receiverCode) {
          Commit.encodeVoterPosition(code, store.getDependencies(), writer);
        }
      }
    }
  }

  private OpenMessage getMessage(int shardCode) {
    if (shardCode >= messagesByShardCode.length) {
      messagesByShardCode = Arrays.copyOf(messagesByShardCode, shardCode + 1);
    }
    OpenMessage message = messagesByShardCode[shardCode];
    if (message == null) {
      message = new OpenMessage(streams.apply(shardCode));
      messagesByShardCode[shardCode] = message;
    }
    return message;
  }
}
