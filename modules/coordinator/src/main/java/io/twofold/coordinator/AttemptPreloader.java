package io.twofold.coordinator;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.MessageGroup;
import io.twofold.transaction.AttemptId;
import java.util.List;

/**
 * Reads what a group of calls, responses or durable decisions will need, so that the cache misses
 * overlap (journal/flat-coordinator.md). Each pass follows one more reference, and no read in a
 * pass depends on another.
 */
final class AttemptPreloader {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_PRELOADED_BYTES = 512;

  private final TransactionTable table;
  private final long[] sequences = new long[MessageGroup.MAX_SIZE];

  /** It keeps the compiler from removing the reads. */
  private int checksum;

  AttemptPreloader(TransactionTable table) {
    this.table = table;
  }

  /** The calls were written by other threads. */
  void preloadCalls(List<? extends Call> calls) {
    int sum = preloadRequests(calls);
    for (Call call : calls) {
      sum += preloadBytes(call.getRequest().work().parts());
    }
    checksum = sum;
  }

  /** Reads what the commits of members log. */
  void preloadDecisions(List<Call> calls) {
    int sum = preloadRequests(calls);
    for (Call call : calls) {
      Work work = call.getRequest().work();
      sum += work.fingerprint().length + work.parts().length;
    }
    checksum = sum;
  }

  void preloadCallFields(List<? extends Call> calls) {
    int sum = 0;
    for (Call call : calls) {
      sum += call.keyHash;
    }
    checksum = sum;
  }

  private int preloadRequests(List<? extends Call> calls) {
    preloadCallFields(calls);
    int sum = checksum;
    for (Call call : calls) {
      sum += call.getRequest().timeoutMs() + (call.key == null ? 0 : call.key[0]);
    }
    return sum;
  }

  /** Reads each of the first cache lines of an array. */
  static int preloadBytes(byte[] bytes) {
    int end = Math.min(bytes.length, MAX_PRELOADED_BYTES);
    int sum = end == 0 ? 0 : bytes[end - 1];
    for (int offset = 0; offset < end; offset += CACHE_LINE_BYTES) {
      sum += bytes[offset];
    }
    return sum;
  }

  void preloadResponses(MessageGroup messages) {
    int messageCount = 0;
    while (messages.hasNext()) {
      ByteReader response = messages.readNext();
      response.readByte();
      sequences[messageCount++] = AttemptId.decode(response).sequence();
    }
    Attempt[] attempts = new Attempt[messageCount];
    int count = 0;
    for (int index = 0; index < messageCount; index++) {
      Attempt attempt = table.findBySequence(sequences[index]);
      if (attempt != null) {
        attempts[count++] = attempt;
      }
    }
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += attempts[index].preloadFields();
    }
    for (int index = 0; index < count; index++) {
      sum += attempts[index].participants.preload();
    }
    for (int index = 0; index < count; index++) {
      sum += attempts[index].preloadDecision();
    }
    checksum = sum;
  }

  /** Calls {@link Transaction#onCommitted} for each, a group at a time. */
  void handleCommitted(List<Transaction> transactions) {
    for (int start = 0; start < transactions.size(); start += MessageGroup.MAX_SIZE) {
      int end = Math.min(transactions.size(), start + MessageGroup.MAX_SIZE);
      int sum = 0;
      for (int index = start; index < end; index++) {
        sum += transactions.get(index).attempt.preloadFields();
      }
      for (int index = start; index < end; index++) {
        sum += transactions.get(index).preloadCommitted();
      }
      checksum = sum;
      for (int index = start; index < end; index++) {
        transactions.get(index).onCommitted();
      }
    }
  }
}
