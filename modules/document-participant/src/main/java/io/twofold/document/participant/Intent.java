package io.twofold.document.participant;

import io.twofold.document.json.Patch;
import io.twofold.document.store.Versions;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.AttemptRef;
import io.twofold.transaction.OtherVoters;
import java.util.Arrays;
import java.util.List;

/**
 * A prepared write, stored as its document's attachment.
 *
 * @param baseVersion the version that the attempt read, which tells one prepare from another
 * @param otherVoters see {@link OtherVoters}
 * @param indexUpdate the entries that the prepare has added, and those that the commit removes
 * @param patch applies to the body beside it, which no one changes while the intent is there (R9)
 */
public record Intent(
    AttemptId attempt,
    long baseVersion,
    List<ShardId> otherVoters,
    IndexUpdate indexUpdate,
    Patch patch) {
  /** The format version is this plus the flags of the optional fields. */
  private static final int FORMAT_VERSION = 1;

  /** Only a write that changes an index entry has an {@link IndexUpdate}. */
  private static final int HAS_INDEX_UPDATE = 1;

  private static final int HAS_OTHER_VOTERS = 2;
  private static final int MAX_FORMAT_VERSION =
      FORMAT_VERSION + HAS_INDEX_UPDATE + HAS_OTHER_VOTERS;

  /** Returns an intent whose patch is a view of {@code attachment}. */
  public static Intent decode(byte[] attachment) {
    ByteReader reader = new ByteReader(attachment);
    int formatVersion = reader.readByte();
    if (formatVersion < FORMAT_VERSION || formatVersion > MAX_FORMAT_VERSION) {
      throw new DecodingException(
          "intent has format version " + formatVersion + ", expected 1 to " + MAX_FORMAT_VERSION);
    }
    int flags = formatVersion - FORMAT_VERSION;
    return new Intent(
        AttemptId.decode(reader),
        Versions.decode(reader),
        (flags & HAS_OTHER_VOTERS) == 0 ? List.of() : OtherVoters.decode(reader),
        (flags & HAS_INDEX_UPDATE) == 0 ? IndexUpdate.NONE : IndexUpdate.decode(reader),
        Patch.wrapRest(reader));
  }

  /** Writes all that precedes the edits of an intent that changes no index entry. */
  static ByteWriter encodeHeader(
      AttemptRef attempt, long baseVersion, int editCount, ByteWriter writer) {
    return encodePrefix(attempt, baseVersion, 0, writer).writeVarint(editCount);
  }

  /** Returns the attachment for an intent that changes no index entry. */
  static byte[] encode(AttemptRef attempt, long baseVersion, Patch patch) {
    return appendEdits(
        encodeHeader(attempt, baseVersion, patch.editCount(), new ByteWriter()), patch);
  }

  /** Returns the attachment for an intent. */
  static byte[] encode(AttemptRef attempt, long baseVersion, Patch patch, IndexUpdate indexUpdate) {
    if (!indexUpdate.hasKeys()) {
      return encode(attempt, baseVersion, patch);
    }
    ByteWriter header = encodePrefix(attempt, baseVersion, HAS_INDEX_UPDATE, new ByteWriter());
    indexUpdate.encode(header);
    return appendEdits(header.writeVarint(patch.editCount()), patch);
  }

  private static ByteWriter encodePrefix(
      AttemptRef attempt, long baseVersion, int flags, ByteWriter writer) {
    boolean hasOtherVoters = !attempt.otherVoters().isEmpty();
    writer.writeByte(FORMAT_VERSION + flags + (hasOtherVoters ? HAS_OTHER_VOTERS : 0));
    Versions.encode(baseVersion, attempt.encodeAttempt(writer));
    return hasOtherVoters ? OtherVoters.encode(attempt.otherVoters(), writer) : writer;
  }

  private static byte[] appendEdits(ByteWriter header, Patch patch) {
    byte[] attachment = Arrays.copyOf(header.array(), header.size() + patch.size());
    System.arraycopy(patch.bytes(), patch.start(), attachment, header.size(), patch.size());
    return attachment;
  }
}
