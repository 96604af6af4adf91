package io.twofold.archive.upload;

import io.twofold.archive.format.ChainEnd;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/** The result of {@link UploadRequest.ForSegment}, and where the chain ends after it. */
public record SegmentResult(Kind kind, ChainEnd end) implements Message {
  /** How the replica's log relates to the chain. */
  public enum Kind {
    CONTINUED,
    /** The log no longer has the next entry. */
    DISCARDED,
    /** The log has another entry at the chain's end (B3). */
    DIVERGED
  }

  public static SegmentResult decode(ByteReader reader) {
    return new SegmentResult(reader.readEnum(Kind.values()), ChainEnd.decode(reader));
  }

  @Override
  public void encode(ByteWriter writer) {
    end.encode(writer.writeEnum(kind));
  }
}
