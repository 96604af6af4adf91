package io.twofold.document.cold;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.List;

/**
 * What the head of a cold document has in place of a body record.
 *
 * @param indexVersion the version of the collection's indexes to which {@code valueKeys} belong
 * @param valueKeys the document's index entries, without its name
 */
public record ColdBody(ColdPointer pointer, long indexVersion, List<ByteKey> valueKeys) {
  public static ColdBody decode(ByteReader reader) {
    return new ColdBody(
        ColdPointer.decode(reader),
        reader.readVarint(),
        reader.readList(input -> new ByteKey(input.readBytes())));
  }

  public void encode(ByteWriter writer) {
    pointer.encode(writer);
    writer.writeVarint(indexVersion);
    writer.writeList(valueKeys, (key, output) -> output.writeBytes(key.bytes()));
  }

  public long getGeneration() {
    return pointer.segment().generation();
  }
}
