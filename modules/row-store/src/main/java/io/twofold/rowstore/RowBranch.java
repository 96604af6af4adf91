package io.twofold.rowstore;

import io.twofold.replication.TransientLog;
import io.twofold.transaction.Branch;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.lock.Hold;

/** An attempt on a row shard. Its writes are the {@link PendingWrite}s of its holds. */
final class RowBranch extends Branch {
  /** The handle of its prepare record. */
  long prepareHandle = TransientLog.NO_RECORD;

  /** The token of its prepare record. */
  long voteToken = LockToken.NONE;

  /** The bytes of its after-images, which bound its prepare record. */
  long writtenBytes;

  /** An estimate of the memory that its locks and locked rows use. */
  long lockedBytes;

  @Override
  protected boolean isWriting(Hold hold) {
    return hold.getStoreState() != null;
  }
}
