package io.twofold.document.participant;

import io.twofold.document.json.Edit;
import io.twofold.document.json.PathCache;
import io.twofold.document.store.Versions;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import java.util.List;

/**
 * A prepared write, stored as its document's attachment.
 *
 * @param baseVersion the version that the attempt read, which tells one prepare from another
 * @param patch applies to the body beside it, which no one changes while the intent is there (R9)
 */
public record Intent(AttemptId attempt, long baseVersion, List<Edit> patch) implements Message {
  private static final int FORMAT_VERSION = 1;

  public static Intent decode(byte[] attachment) {
    ByteReader reader = new ByteReader(attachment);
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new DecodingException(
          "intent has format version " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    return new Intent(
        AttemptId.decode(reader),
        Versions.decode(reader),
        Edit.decodeList(reader, new PathCache()));
  }

  @Override
  public void encode(ByteWriter writer) {
    attempt.encode(writer.writeByte(FORMAT_VERSION));
    Edit.encodeList(patch, Versions.encode(baseVersion, writer));
  }
}
