package io.twofold.mongodb.bson;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import org.bson.BsonBinaryReader;
import org.bson.BsonType;

/** The names of one encoded object, as offsets: a set of strings would take 20 times the memory. */
final class MemberNames {
  private final ByteBuffer bytes;
  private final IntArrayList offsets = new IntArrayList();

  /** {@code bytes} holds the document, at the positions of its reader. */
  MemberNames(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  /** Moves {@code reader} to the next member and records its name. Returns false at the end. */
  boolean advanceToMember(BsonBinaryReader reader) {
    int typeOffset = reader.getBsonInput().getPosition();
    return reader.readBsonType() != BsonType.END_OF_DOCUMENT && offsets.add(typeOffset + 1);
  }

  boolean areDistinct() {
    offsets.sort(this::compareNames);
    for (int index = 1; index < offsets.size(); index++) {
      if (compareNames(offsets.getInt(index - 1), offsets.getInt(index)) == 0) {
        return false;
      }
    }
    return true;
  }

  private int compareNames(int leftOffset, int rightOffset) {
    for (int index = 0; ; index++) {
      byte left = bytes.get(leftOffset + index);
      byte right = bytes.get(rightOffset + index);
      if (left != right || left == 0) {
        return left - right;
      }
    }
  }
}
