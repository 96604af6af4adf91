package io.twofold.rowstore;

import io.twofold.transaction.Attempt;
import org.jspecify.annotations.Nullable;

/** An attempt on a row shard. Its writes are the {@link PendingWrite}s of its holds. */
final class RowAttempt extends Attempt {
  /** The token of its prepare record, or null if it has none. */
  byte @Nullable [] voteToken;

  /** The bytes of its after-images, which bound its prepare record. */
  long writtenBytes;

  /** An estimate of the memory that its locks and locked rows use. */
  long lockedBytes;

  /** The row that it will write once a scanned range is free, or null. */
  byte @Nullable [] awaitedRowKey;
}
