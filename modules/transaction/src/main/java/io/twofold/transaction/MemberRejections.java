package io.twofold.transaction;

import io.twofold.model.TransactionError;
import io.twofold.replication.ErrorCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The members of a write group that one participant has rejected, or that all of them have. */
public final class MemberRejections {
  /** Bounds a reply. Further rejections count as dependent. */
  private static final int MAX_MESSAGE_CHARS = 512 << 10;

  private final BitSet members = new BitSet();

  /** By member, the rejections that rest on no uncommitted write (R103). */
  private final Map<Integer, TransactionError> independentErrors = new TreeMap<>();

  private int messageChars;

  /**
   * Adds a participant's next rejection. Only a member's first can be independent, since its later
   * commands lack the rejected write.
   */
  public void addRejection(TransactionError error, boolean isIndependent) {
    int member = Math.max(0, MemberIndex.decodeMember(error.operationIndex()));
    if (isIndependent && !members.get(member) && messageChars < MAX_MESSAGE_CHARS) {
      independentErrors.put(member, error);
      messageChars += error.message().length();
    }
    members.set(member);
  }

  /** Adds the rejections of another participant, and keeps each member's earliest operation. */
  public void addAll(MemberRejections other) {
    members.or(other.members);
    other.independentErrors.forEach(
        (member, error) ->
            independentErrors.merge(
                member,
                error,
                BinaryOperator.minBy(Comparator.comparingInt(TransactionError::operationIndex))));
  }

  public boolean isRejected(int member) {
    return members.get(member);
  }

  public boolean hasIndependentError() {
    return !independentErrors.isEmpty();
  }

  /** Returns the error with which {@code member} may abort once it is confirmed, or null. */
  public @Nullable TransactionError findIndependentError(int member) {
    TransactionError error = independentErrors.get(member);
    return error == null ? null : MemberIndex.toMemberError(error);
  }

  void encode(ByteWriter writer) {
    writer
        .writeBytes(members.toByteArray())
        .writeList(List.copyOf(independentErrors.values()), ErrorCodec::encode);
  }

  static MemberRejections decode(ByteReader reader) {
    MemberRejections rejections = new MemberRejections();
    rejections.members.or(BitSet.valueOf(reader.readBytes()));
    for (TransactionError error : reader.readList(ErrorCodec::decode)) {
      rejections.independentErrors.put(MemberIndex.decodeMember(error.operationIndex()), error);
    }
    return rejections;
  }
}
