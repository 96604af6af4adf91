package io.twofold.document.cold;

import com.github.luben.zstd.Zstd;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Invariants;

/** The result of reading a document's record. A failure never means that it is absent (R273). */
public sealed interface ColdRead {
  /** A record whose checksum is right: the key, the text's size, and one Zstandard frame. */
  record Found(byte[] record) implements ColdRead {
    /** Returns the document's compact text. */
    public byte[] decodeText() {
      ByteReader reader = new ByteReader(record);
      reader.skip(reader.readVarintAsInt());
      byte[] text = new byte[reader.readVarintAsInt()];
      int frameLength = reader.readVarintAsInt();
      long size =
          Zstd.decompressByteArray(text, 0, text.length, record, reader.position(), frameLength);
      Invariants.check(size == text.length, "a frame has the size that its record states");
      return text;
    }
  }

  /** {@code cause} names the segment. */
  record Failed(String cause) implements ColdRead {
    static Failed create(ColdPointer pointer, String problem) {
      return new Failed(
          "cannot read %s of the cold tier: %s".formatted(pointer.segment().formatName(), problem));
    }
  }
}
