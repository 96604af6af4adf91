package io.twofold.coordinator;

import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The running one-shot transactions that have no id, by {@link CoordinatorRequest.OneShot#callId}.
 * A gateway resends a slow request, and the copy waits for the original instead of taking locks.
 */
final class RunningReads {
  private final Int2ObjectOpenHashMap<Transaction> readsByCallId = new Int2ObjectOpenHashMap<>();

  static boolean isRead(CoordinatorRequest request) {
    return request instanceof CoordinatorRequest.OneShot && request.id() == null;
  }

  /**
   * Two gateways can use the same call id, so a copy gets nothing that the original has read.
   * {@link Coordinator#NOT_LEADER} makes its gateway resend, unless that has the original's reply.
   */
  static CoordinatorReply createReplyToCopy(CoordinatorReply originalReply) {
    boolean isRolledBack =
        originalReply.error() != null && originalReply.error().code() == ErrorCode.ROLLED_BACK;
    return isRolledBack || originalReply.status() == Status.RETRY
        ? originalReply
        : Coordinator.NOT_LEADER;
  }

  /** Returns the running read of which {@code request} is a copy, or null. */
  @Nullable Transaction findOriginal(CoordinatorRequest request) {
    return request instanceof CoordinatorRequest.OneShot read && isRead(read)
        ? readsByCallId.get(read.callId())
        : null;
  }

  void addIfRead(CoordinatorRequest.OneShot request, Transaction transaction) {
    if (isRead(request)) {
      readsByCallId.put(request.callId(), transaction);
    }
  }

  void removeIfRead(CoordinatorRequest.OneShot request) {
    if (isRead(request)) {
      readsByCallId.remove(request.callId());
    }
  }
}
