package io.twofold.coordinator;

import io.twofold.model.Limits;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.transaction.CommandResults;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** The results of one step and the memory that they reserve. A step without results has none. */
final class StepResults {
  private final ByteBudget.Account memory;

  /** By the participant's index. */
  private final List<List<byte[]>> received;

  private final List<ShardResult> collected = new ArrayList<>();

  /** The size of the results that the step counts. If less is reserved, some were discarded. */
  private long countedBytes;

  private long reservedBytes;

  /** The size of the further results that participants hold until they are fetched. */
  private long deferredBytes;

  StepResults(ByteBudget.Account memory, int participantCount) {
    this.memory = memory;
    this.received = new ArrayList<>(Collections.nCopies(participantCount, List.of()));
  }

  /** Keeps a participant's results, unless they exceed the node's budget. */
  void add(int participantIndex, List<byte[]> results, long furtherBytes) {
    if (reserve(CommandResults.countBytes(results))) {
      received.set(participantIndex, results);
    }
    deferredBytes += furtherBytes;
  }

  /** Keeps results whose memory {@link #reserveDeferred} has reserved. */
  void addFetched(int participantIndex, List<byte[]> results) {
    received.set(participantIndex, results);
  }

  boolean exceedsLimit() {
    return countedBytes + deferredBytes > Limits.MAX_RESULT_BYTES;
  }

  /** Returns whether all results, the deferred ones too, fit the node's budget. */
  boolean reserveDeferred() {
    return reserve(deferredBytes);
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  /** Gives each received result that is not empty the index of its operation in {@code work}. */
  void collect(Work work, Enlistments participants) {
    for (int index = 0; index < received.size(); index++) {
      if (!received.get(index).isEmpty()) {
        ByteSlice part =
            PartCursor.wrapCommands(work, participants.getPartOffset(index), new ByteSlice());
        collectPart(
            new ByteReader(part.array(), part.offset(), part.length()),
            received.get(index).iterator(),
            collected);
      }
    }
  }

  /** Returns the results of each of {@code works}, whose concatenation the step has run (R102). */
  List<List<ShardResult>> splitByMember(List<Work> works, Enlistments participants) {
    List<Iterator<byte[]>> remaining = received.stream().map(List::iterator).toList();
    List<List<ShardResult>> resultsByMember = new ArrayList<>(works.size());
    for (Work work : works) {
      List<ShardResult> memberResults = new ArrayList<>();
      for (PartCursor part = new PartCursor(work); part.advance(); ) {
        collectPart(
            part.readCommands(),
            remaining.get(participants.findIndex(part.shardCode())),
            memberResults);
      }
      resultsByMember.add(memberResults);
    }
    return resultsByMember;
  }

  List<ShardResult> getCollected() {
    return collected;
  }

  void release() {
    memory.release(reservedBytes);
    reservedBytes = 0;
  }

  /** Takes a result for each of {@code commands}. A shard with only empty results has none. */
  private static void collectPart(
      ByteReader commands, Iterator<byte[]> results, List<ShardResult> collected) {
    for (int count = commands.readVarintAsInt(); count > 0 && results.hasNext(); count--) {
      byte[] result = results.next();
      int operationIndex = commands.readVarintAsInt();
      commands.skip(commands.readVarintAsInt());
      if (result.length > 0) {
        collected.add(new ShardResult(operationIndex, result));
      }
    }
  }

  private boolean reserve(long byteCount) {
    boolean isReserved =
        reservedBytes == countedBytes
            && memory.tryReserve(byteCount, ByteBudget.Priority.ofSize(countedBytes + byteCount));
    countedBytes += byteCount;
    reservedBytes += isReserved ? byteCount : 0;
    return isReserved;
  }
}
