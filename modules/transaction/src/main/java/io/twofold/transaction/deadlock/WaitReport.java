package io.twofold.transaction.deadlock;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.transaction.lock.Conflict;
import java.util.List;

/**
 * The change in one participant's conflicts since its previous report.
 *
 * @param isComplete whether all earlier conflicts are void
 * @param firstNumber the number of the first of {@code addedConflicts}; the others follow it
 */
record WaitReport(
    ShardId participant,
    boolean isComplete,
    List<Long> removedNumbers,
    long firstNumber,
    List<Conflict> addedConflicts)
    implements Message {
  static WaitReport decode(ByteReader reader) {
    return new WaitReport(
        ShardId.fromCode(reader.readVarintAsInt()),
        reader.readBoolean(),
        reader.readList(ByteReader::readVarint),
        reader.readVarint(),
        reader.readList(Conflict::decode));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeVarint(participant.code())
        .writeBoolean(isComplete)
        .writeList(removedNumbers, (number, output) -> output.writeVarint(number))
        .writeVarint(firstNumber)
        .writeList(addedConflicts, Conflict::encode);
  }
}
