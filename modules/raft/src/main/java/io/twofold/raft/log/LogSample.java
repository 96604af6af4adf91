package io.twofold.raft.log;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.Message;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;

/**
 * Checksums of some of a group's commands, from which two replicas learn whether they share a
 * history. It has the last two indexes that are multiples of each power of 2, so the samples of a
 * log and of a prefix overlap if the prefix has more than half of the indexes.
 *
 * @param commands in descending order of index
 */
public record LogSample(long lastIndex, List<Command> commands) implements Message {
  /** An entry of type 0 with a payload. Any other entry may be equal in unrelated logs. */
  public record Command(long index, long term, int crc) {}

  static LogSample read(int groupId, EntryIndex entries, SegmentChain chain) throws IOException {
    long lastCommandIndex = entries.getLastIndex();
    while (entries.contains(lastCommandIndex)
        && !isCommand(readEntry(groupId, lastCommandIndex, entries, chain))) {
      lastCommandIndex--;
    }
    TreeMap<Long, Command> commands = new TreeMap<>();
    for (long step = 1; step <= lastCommandIndex; step *= 2) {
      long multiple = lastCommandIndex / step * step;
      for (long index : new long[] {multiple, multiple - step}) {
        if (entries.contains(index) && !commands.containsKey(index)) {
          LogEntry entry = readEntry(groupId, index, entries, chain);
          if (isCommand(entry)) {
            int crc = Checksums.computeCrc(entry.payload(), 0, entry.payload().length);
            commands.put(index, new Command(index, entry.term(), crc));
          }
        }
      }
    }
    return new LogSample(entries.getLastIndex(), List.copyOf(commands.reversed().values()));
  }

  private static LogEntry readEntry(int groupId, long index, EntryIndex entries, SegmentChain chain)
      throws IOException {
    return chain.readEntry(groupId, index, entries.getPosition(index), entries.getSize(index));
  }

  private static boolean isCommand(LogEntry entry) {
    return entry.type() == 0 && entry.payload().length > 0;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeVarint(lastIndex)
        .writeList(
            commands,
            (command, output) ->
                output.writeVarint(command.index).writeVarint(command.term).writeInt(command.crc));
  }

  public static LogSample decode(ByteReader reader) {
    return new LogSample(
        reader.readVarint(),
        reader.readList(
            input -> new Command(input.readVarint(), input.readVarint(), input.readInt())));
  }
}
