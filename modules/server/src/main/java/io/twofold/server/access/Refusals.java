package io.twofold.server.access;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteBudget;
import org.jspecify.annotations.Nullable;

/** The errors for a request that a port does not accept because of its size. */
public final class Refusals {
  /** The tag and length with which {@code Request} wraps the message of a call. */
  private static final int ENVELOPE_BYTES = 5;

  private Refusals() {}

  /**
   * Returns whether the wire bytes of a {@code Request} exceed the limit. That is checked before
   * the node's memory, since no resend could help.
   */
  public static boolean isTooLarge(int encodedBytes) {
    return encodedBytes > Limits.MAX_REQUEST_BYTES + ENVELOPE_BYTES;
  }

  public static TwofoldException createTooLargeError() {
    return TwofoldException.invalid(
        ErrorCode.TOO_LARGE,
        "the request exceeds the limit of " + Limits.MAX_REQUEST_BYTES + " bytes");
  }

  /**
   * Returns the refusal of a request of {@code byteCount} that {@code requests} has no memory for.
   *
   * @param hasHandle whether it is a step, to which RETRY would say that its attempt has ended
   *     (R14)
   */
  public static TwofoldException createOverloadError(
      boolean hasHandle, ByteBudget requests, long byteCount) {
    return createOverloadError(
        hasHandle,
        requests.describeShortage(byteCount, ByteBudget.Priority.ofRequestSize(byteCount)));
  }

  /** As above, for any {@linkplain ByteBudget#describeShortage shortage}. */
  public static TwofoldException createOverloadError(boolean hasHandle, String shortage) {
    return new TwofoldException(
        getOverloadStatus(hasHandle), new TransactionError(ErrorCode.OVERLOADED, shortage));
  }

  public static Reply createOverloadReply(@Nullable String id, boolean hasHandle, String shortage) {
    return Reply.ofError(
        id, getOverloadStatus(hasHandle), new TransactionError(ErrorCode.OVERLOADED, shortage));
  }

  private static Status getOverloadStatus(boolean hasHandle) {
    return hasHandle ? Status.UNKNOWN : Status.RETRY;
  }
}
