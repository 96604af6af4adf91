package io.twofold.api.wire;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;

/** The fields of each message in a oneof, whose messages all share one reader. */
final class KnownFields {
  private final Descriptor parent;

  /** By the oneof's field number, a bit for each field number of that message. */
  private final int[] fieldMasks;

  KnownFields(Descriptor parent) {
    this.parent = parent;
    fieldMasks = new int[parent.getFields().size() + 1];
    for (FieldDescriptor kind : parent.getFields()) {
      for (FieldDescriptor field : kind.getMessageType().getFields()) {
        fieldMasks[kind.getNumber()] |= 1 << field.getNumber();
      }
    }
  }

  /** Throws unless the message in field {@code kindNumber} has every field in {@code fieldMask}. */
  void requireFields(int kindNumber, int fieldMask) {
    int unknownMask = fieldMask & ~fieldMasks[kindNumber];
    if (unknownMask != 0) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          parent.findFieldByNumber(kindNumber).getMessageType().getName()
              + " has the unknown field "
              + Integer.numberOfTrailingZeros(unknownMask));
    }
  }
}
