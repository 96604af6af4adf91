package io.twofold.snapshot.cut;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/**
 * One reader's claim on a cut.
 *
 * @param id random, so that only its holder can use it
 * @param isForBackup exempts the cut from the limits that clients' snapshots share
 */
public record Lease(long id, int durationMs, boolean isForBackup) implements Message {
  static Lease decode(ByteReader reader) {
    return new Lease(reader.readLong(), reader.readVarintAsInt(), reader.readBoolean());
  }

  /** Returns how long after a renewal of all views a read may omit the next one. */
  public long getRenewalIntervalMs() {
    return durationMs / 8;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(id).writeVarint(durationMs).writeBoolean(isForBackup);
  }
}
