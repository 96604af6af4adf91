package io.twofold.rowstore.external;

import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a row shard's fence range. A fence is a batch number.
 *
 * @param clearedNumber the last batch whose rows have left the dirty set
 * @param issuedNumber the last batch that may have been sent
 * @param catalogVersion the oldest catalog that can decode all dirty and prepared rows
 */
record FlushState(long clearedNumber, long issuedNumber, long catalogVersion) implements Message {
  static final byte[] KEY = {RowKeys.EXTERNAL_STATE_KEYSPACE, 0};

  private static final int FORMAT_VERSION = 1;

  static FlushState decode(byte @Nullable [] stored) {
    if (stored == null) {
      return new FlushState(0, 0, 0);
    }
    ByteReader reader = new ByteReader(stored);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException("unknown flush state format version " + version);
    }
    return new FlushState(reader.readVarint(), reader.readVarint(), reader.readVarint());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .writeVarint(clearedNumber)
        .writeVarint(issuedNumber)
        .writeVarint(catalogVersion);
  }
}
