package io.twofold.node.cold;

import io.twofold.document.cold.ColdBody;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's answer about its part of the cold tier.
 *
 * @param floor no head of the shard names an earlier generation; it is durable
 */
record ColdReport(long floor, List<Tally> tallies, @Nullable String problem) implements Message {
  /** The cold documents of a collection, and the size of their records. */
  record Tally(int collectionId, long documentCount, long byteCount) implements Message {
    static Tally decode(ByteReader reader) {
      return new Tally(reader.readVarintAsInt(), reader.readVarint(), reader.readVarint());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeVarint(collectionId).writeVarint(documentCount).writeVarint(byteCount);
    }

    /** A {@code sign} of -1 subtracts it. */
    Tally addBody(ColdBody body, int sign) {
      return new Tally(
          collectionId,
          Math.max(0, documentCount + sign),
          Math.max(0, byteCount + (long) sign * body.pointer().length()));
    }
  }

  static ColdReport ofProblem(@Nullable String problem) {
    return new ColdReport(0, List.of(), problem);
  }

  static ColdReport decode(ByteReader reader) {
    return new ColdReport(
        reader.readVarint(),
        reader.readList(Tally::decode),
        reader.readOptional(ByteReader::readString));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarint(floor).writeList(tallies, Tally::encode);
    writer.writeOptional(problem, (text, output) -> output.writeString(text));
  }
}
