package io.twofold.transaction;

import io.twofold.model.TransactionError;

/**
 * The operation index of a command in a write group. It has the index of the member above that of
 * the operation in the member's own request.
 */
public final class MemberIndex {
  private static final int OPERATION_BITS = 14;

  private MemberIndex() {}

  public static int encodeIndex(int memberIndex, int operationIndex) {
    return memberIndex << OPERATION_BITS | operationIndex;
  }

  /** Returns -1 for {@link TransactionError#NO_OPERATION}. */
  public static int decodeMember(int index) {
    return index >> OPERATION_BITS;
  }

  /** Returns a group's {@code error} as the member that it names would get it alone. */
  public static TransactionError toMemberError(TransactionError error) {
    return error.operationIndex() == TransactionError.NO_OPERATION
        ? error
        : new TransactionError(
            error.code(), error.message(), error.operationIndex() & ((1 << OPERATION_BITS) - 1));
  }
}
