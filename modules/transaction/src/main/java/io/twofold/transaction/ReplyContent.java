package io.twofold.transaction;

import io.twofold.model.TransactionError;
import io.twofold.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the replies of few {@link Branch}es have: results with bytes, or an error. */
final class ReplyContent {
  /** Null while all results are empty, and once they are released. */
  @Nullable List<byte[]> results;

  /** The size of the results, with the discarded ones. */
  long resultBytes;

  long reservedBytes;
  boolean hasDiscardedResults;

  /** See {@link ParticipantResponse.Executed#deferredBytes}. */
  long deferredBytes;

  @Nullable TransactionError rejection;
  @Nullable MemberRejections rejectedMembers;
  @Nullable TransactionError refusal;
  @Nullable Cancellable expiry;

  void addResult(int index, byte[] result) {
    if (results == null) {
      results = new ArrayList<>(CommandResults.listEmpty(index));
    }
    results.add(result);
  }

  /** Returns the results that the coordinator has to fetch, or null if there are none. */
  @Nullable List<byte[]> getDeferredResults() {
    return deferredBytes > 0 ? results : null;
  }
}
