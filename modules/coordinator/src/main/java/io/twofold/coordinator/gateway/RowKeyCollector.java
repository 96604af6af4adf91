package io.twofold.coordinator.gateway;

import io.twofold.coordinator.Work;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.BoundOperation.RowAccess;

/** Finds the rows that one request locks exclusively, for {@link Work#rowKeys}. Reusable. */
final class RowKeyCollector {
  /** Bounds the work for each request. Later operations give it no group key. */
  private static final int MAX_OPERATION_COUNT = 16;

  private final long[] keys = new long[MAX_OPERATION_COUNT];
  private final RowAccess[] accesses = new RowAccess[MAX_OPERATION_COUNT];
  private int keyCount;
  private int exclusiveCount;

  void clear() {
    keyCount = 0;
    exclusiveCount = 0;
  }

  void addOperation(BoundOperation operation) {
    RowAccess access = operation.getRowAccess();
    if (access == RowAccess.NONE || keyCount == MAX_OPERATION_COUNT) {
      return;
    }
    long key = Work.encodeRowKey(operation.getShardCode(0), operation.getRowKeyHash());
    int index = 0;
    while (index < keyCount && keys[index] != key) {
      index++;
    }
    if (index == keyCount) {
      keys[keyCount++] = key;
    } else if (accesses[index] == access || accesses[index] == RowAccess.EXCLUSIVE) {
      return;
    } else {
      // A request that needs two modes on one row gets an exclusive lock.
      access = RowAccess.EXCLUSIVE;
    }
    accesses[index] = access;
    exclusiveCount += access == RowAccess.EXCLUSIVE ? 1 : 0;
  }

  long[] listExclusiveKeys() {
    if (exclusiveCount == 0) {
      return Work.NO_ROW_KEYS;
    }
    long[] exclusiveKeys = new long[exclusiveCount];
    for (int index = 0, count = 0; index < keyCount; index++) {
      if (accesses[index] == RowAccess.EXCLUSIVE) {
        exclusiveKeys[count++] = keys[index];
      }
    }
    return exclusiveKeys;
  }
}
