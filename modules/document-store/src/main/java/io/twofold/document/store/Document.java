package io.twofold.document.store;

import io.twofold.document.cold.ColdBody;
import io.twofold.document.json.Outline;
import io.twofold.document.json.PathCache;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * One version of a document.
 *
 * @param attachment empty if there is none
 * @param value the compact text at the requested projection; null if there is no such value, or if
 *     no projection was requested
 * @param isBodyLost whether the projection has no value because the replica cannot restore the body
 * @param cold where the body is, if it is in the cold tier. A projection then has no value and
 *     counts as lost, until {@link #withValue} gives it one. It is never encoded.
 */
public record Document(
    long version,
    byte[] attachment,
    Outline outline,
    byte @Nullable [] value,
    boolean isBodyLost,
    @Nullable ColdBody cold)
    implements Message {
  /** Follows a document's name in the error of a request that needs a lost body. */
  public static final String LOST_BODY_MESSAGE =
      "has lost its body on the replica that was read; see docs/operations/upgrading-from-0.4.md";

  public Document(long version, byte[] attachment, Outline outline, byte @Nullable [] value) {
    this(version, attachment, outline, value, false, null);
  }

  public static Document decode(ByteReader reader, PathCache paths) {
    Document document = decodeStoredFields(reader, paths);
    return reader.readBoolean() ? document.withLostBody() : document;
  }

  public static Document decodeStoredFields(ByteReader reader, PathCache paths) {
    return new Document(
        Versions.decode(reader),
        reader.readBytes(),
        Outline.decode(reader, paths),
        reader.readOptional(ByteReader::readBytes));
  }

  @Override
  public void encode(ByteWriter writer) {
    encodeStoredFields(writer);
    writer.writeBoolean(isBodyLost);
  }

  /** Encodes all but {@link #isBodyLost}. The logs of external shards store this format. */
  public void encodeStoredFields(ByteWriter writer) {
    outline.encode(Versions.encode(version, writer).writeBytes(attachment));
    writer.writeOptional(value, (text, output) -> output.writeBytes(text));
  }

  public Document withValue(byte @Nullable [] newValue) {
    return new Document(version, attachment, outline, newValue, false, cold);
  }

  Document withLostBody() {
    return new Document(version, attachment, outline, null, true, cold);
  }

  public boolean hasAttachment() {
    return attachment.length > 0;
  }
}
