package io.twofold.document.store;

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
 */
public record Document(long version, byte[] attachment, Outline outline, byte @Nullable [] value)
    implements Message {
  public static Document decode(ByteReader reader, PathCache paths) {
    return new Document(
        Versions.decode(reader),
        reader.readBytes(),
        Outline.decode(reader, paths),
        reader.readOptional(ByteReader::readBytes));
  }

  @Override
  public void encode(ByteWriter writer) {
    outline.encode(Versions.encode(version, writer).writeBytes(attachment));
    writer.writeOptional(value, (text, output) -> output.writeBytes(text));
  }

  Document withValue(byte @Nullable [] newValue) {
    return new Document(version, attachment, outline, newValue);
  }

  public boolean hasAttachment() {
    return attachment.length > 0;
  }
}
