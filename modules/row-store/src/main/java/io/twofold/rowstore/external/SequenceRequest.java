package io.twofold.rowstore.external;

import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the sequence of a column past {@code usedValues}, and then draws {@code count} values. For
 * a count of 0 the answer has the sequence's minimum and maximum.
 */
public record SequenceRequest(String table, String column, List<Long> usedValues, int count)
    implements Message {
  /** {@code isInvalid} is whether a repetition would have the same {@code problem}. */
  record Answer(List<Long> values, @Nullable String problem, boolean isInvalid) implements Message {
    static Answer ofFailure(TwofoldException failure) {
      return new Answer(
          List.of(), failure.getError().message(), failure.getStatus() == Status.INVALID);
    }

    static Answer decode(ByteReader reader) {
      return new Answer(
          reader.readList(ByteReader::readSignedVarint),
          reader.readOptional(ByteReader::readString),
          reader.readBoolean());
    }

    List<Long> requireValues() {
      if (problem == null) {
        return values;
      }
      throw isInvalid
          ? TwofoldException.invalid(ErrorCode.MALFORMED, problem)
          : TwofoldException.unavailable(problem);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeList(values, (value, output) -> output.writeSignedVarint(value))
          .writeOptional(problem, (text, output) -> output.writeString(text))
          .writeBoolean(isInvalid);
    }
  }

  static SequenceRequest decode(ByteReader reader) {
    return new SequenceRequest(
        reader.readString(),
        reader.readString(),
        reader.readList(ByteReader::readSignedVarint),
        reader.readVarintAsInt());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeString(table)
        .writeString(column)
        .writeList(usedValues, (value, output) -> output.writeSignedVarint(value))
        .writeVarint(count);
  }
}
