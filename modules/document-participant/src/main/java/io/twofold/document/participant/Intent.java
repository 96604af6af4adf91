package io.twofold.document.participant;

import io.twofold.document.json.Patch;
import io.twofold.document.store.Versions;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.AttemptRef;
import java.util.Arrays;

/**
 * A prepared write, stored as its document's attachment.
 *
 * @param baseVersion the version that the attempt read, which tells one prepare from another
 * @param indexUpdate the entries that the prepare has added, and those that the commit removes
 * @param patch applies to the body beside it, which no one changes while the intent is there (R9)
 */
public record Intent(AttemptId attempt, long baseVersion, IndexUpdate indexUpdate, Patch patch) {
  private static final int FORMAT_VERSION = 1;

  /** Has an {@link IndexUpdate} before the patch. Only a write that changes an entry uses it. */
  private static final int INDEXED_FORMAT_VERSION = 2;

  /** Returns an intent whose patch is a view of {@code attachment}. */
  public static Intent decode(byte[] attachment) {
    ByteReader reader = new ByteReader(attachment);
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION && formatVersion != INDEXED_FORMAT_VERSION) {
      throw new DecodingException(
          "intent has format version "
              + formatVersion
              + ", expected 1 to "
              + INDEXED_FORMAT_VERSION);
    }
    return new Intent(
        AttemptId.decode(reader),
        Versions.decode(reader),
        formatVersion == FORMAT_VERSION ? IndexUpdate.NONE : IndexUpdate.decode(reader),
        Patch.wrapRest(reader));
  }

  /** Writes all that precedes the edits of an intent that changes no index entry. */
  static ByteWriter encodeHeader(
      AttemptRef attempt, long baseVersion, int editCount, ByteWriter writer) {
    return Versions.encode(baseVersion, attempt.encodeAttempt(writer.writeByte(FORMAT_VERSION)))
        .writeVarint(editCount);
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
    ByteWriter header = attempt.encodeAttempt(new ByteWriter().writeByte(INDEXED_FORMAT_VERSION));
    indexUpdate.encode(Versions.encode(baseVersion, header));
    return appendEdits(header.writeVarint(patch.editCount()), patch);
  }

  private static byte[] appendEdits(ByteWriter header, Patch patch) {
    byte[] attachment = Arrays.copyOf(header.array(), header.size() + patch.size());
    System.arraycopy(patch.bytes(), patch.start(), attachment, header.size(), patch.size());
    return attachment;
  }
}
