package io.twofold.rowstore.external;

import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's log knows of its database.
 *
 * <p>A batch number is logged before its batch is sent, so no two batches share one, whoever leads.
 * A database is therefore intact exactly if its fence lies between the two numbers here.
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

  /** Returns why what was read at {@code fence} must not be served, or null. */
  static @Nullable String findFenceValidationError(long fence, long minFence, long maxFence) {
    if (fence < minFence) {
      return "it has lost committed rows: it is at batch %d, but had confirmed batch %d"
          .formatted(fence, minFence);
    }
    return fence <= maxFence
        ? null
        : "it is at batch %d, which another leader or a newer copy of this cluster wrote"
            .formatted(fence);
  }
}
