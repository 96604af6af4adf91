package io.twofold.raft;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/**
 * The state from which a frozen group resumes in a restart epoch (R301).
 *
 * @param startId a digest of the voters' incarnations, which any further start changes
 * @param last the end of the newest log
 * @param term the highest term of a voter. The group resumes in a later one.
 */
public record EpochCut(long startId, LogPosition last, long term) {
  public static EpochCut decode(ByteReader reader) {
    return new EpochCut(reader.readLong(), LogPosition.decode(reader), reader.readVarint());
  }

  public void encode(ByteWriter writer) {
    last.encode(writer.writeLong(startId));
    writer.writeVarint(term);
  }
}
